"""A catalog's settings for S3, as variables for the program.

The program has one set of settings. It takes the catalogs' if all the job's tables on S3 agree, and
otherwise keeps the usual ones. A job is refused if that would drop an identity or an encryption that
its user has named.
"""

import os
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from nearjoin._errors import UsageError
from nearjoin._iceberg.places import COPY_HINT, ON_S3, is_read_in_place, is_table, metadata_of
from nearjoin._options import is_stored
from nearjoin._process import run
from nearjoin._storage import s3_settings
from nearjoin._streams import is_instance

KEY_ID, PROFILE, ENDPOINT = "AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_ENDPOINT_URL_S3"
ENCRYPTION, KMS_KEY = "NEARJOIN_S3_ENCRYPTION", "NEARJOIN_S3_KMS_KEY"
# Each of these overrules the variables that the caller's environment may have for the same purpose.
ENDPOINTS = (ENDPOINT, "NEARJOIN_CATALOG_ENDPOINT")
REGIONS = ("AWS_REGION", "AWS_DEFAULT_REGION")
PROFILES = (PROFILE, "AWS_DEFAULT_PROFILE")
KEYS = {
    "access-key-id": KEY_ID,
    "secret-access-key": "AWS_SECRET_ACCESS_KEY",
    "session-token": "AWS_SESSION_TOKEN",
}
WEB_IDENTITY = ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN")
JAVAS_ENCRYPTIONS = {"none": "", "s3": "AES256", "kms": "aws:kms", "dsse-kms": "aws:kms:dsse"}


def s3_environment(tables: Iterable[Any], with_files_on_s3: Collection[Any] = ()) -> dict[str, str]:
    """For a job without a cluster. `tables` are all that it reads and writes."""
    from_catalogs, wanted = [], []
    for table in tables:
        if is_read_in_place(table):
            if _is_on_s3(table) or any(table is each for each in with_files_on_s3):
                from_catalogs.append(table)
                wanted.append(_variables(table.io.properties))
        elif is_stored(table):
            paths = table if isinstance(table, list | tuple) else [table]
            wanted += [{} for path in paths if ON_S3.match(os.fspath(path))]
    # A region is only the one to try first.
    any_region = dict.fromkeys(REGIONS, "")
    if all(variables | any_region == wanted[0] | any_region for variables in wanted):
        return {name: value for variables in wanted for name, value in variables.items()}
    for table in from_catalogs:
        _require_usual_settings_serve(table)
    return {}


def encryption_of(out: Any) -> tuple[str, str]:
    """The kind and the key that the catalog of `out` asks for. Each is empty if any will do."""
    if not (is_table(out) and _is_on_s3(out)):
        return "", ""
    properties = out.io.properties
    javas = properties.get("s3.sse.type", "none").lower()
    kind = properties.get("s3.server-side-encryption") or JAVAS_ENCRYPTIONS.get(javas, javas)
    key = properties.get("s3.sse-kms-key-id") or (properties.get("s3.sse.key") if "kms" in javas else "")
    kind = kind or (key and "aws:kms") or ""
    if kind not in JAVAS_ENCRYPTIONS.values():
        raise UsageError(f"the catalog of out asks for the encryption {kind!r}, which nearjoin cannot write")
    return kind, key or ""


def encryption_variables(out: Any) -> dict[str, str]:
    """For a job without a cluster."""
    kind, key = encryption_of(out)
    usual_key = os.environ.get(KMS_KEY, "") if "kms" in kind else ""
    return {ENCRYPTION: kind, KMS_KEY: key or usual_key} if kind else {}


def with_keys_of_profile(properties: Mapping[str, str], location: str) -> dict[str, Any]:
    """For Arrow's client, to which PyIceberg gives no profile."""
    if not (ON_S3.match(location) and PROFILE in _identity(properties)):
        return dict(properties)
    found = s3_settings(environment=_variables(properties))
    names = zip(KEYS, ("access_key", "secret_key", "session_token"), strict=True)
    return {**properties, **{f"s3.{name}": found[arrows] for name, arrows in names if found.get(arrows)}}


def _is_on_s3(table: Any) -> bool:
    metadata = metadata_of(table)
    return any(map(ON_S3.match, (metadata.location, metadata.properties.get("write.data.path", ""))))


def _get(properties: Mapping[str, str], name: str) -> str:
    return properties.get(f"s3.{name}") or properties.get(f"client.{name}") or ""


def _variables(properties: Mapping[str, str]) -> dict[str, str]:
    found = _identity(properties)
    if not found and (role := _get(properties, "role-arn")):
        raise UsageError(
            f"an Iceberg table's catalog names the role {role}, which a job assumes only through a profile",
            f"give the catalog such a profile as s3.profile-name, or {COPY_HINT}",
        )
    for name, variables in {"endpoint": ENDPOINTS, "region": REGIONS}.items():
        if value := _get(properties, name):
            found |= dict.fromkeys(variables, value)
    return found


def _identity(properties: Mapping[str, str]) -> dict[str, str]:
    """No part of the caller's own identity may mix with it, or come before it."""
    if str(properties.get("s3.anonymous")).lower() in ("true", "t", "yes", "y", "on", "1"):
        return {"NEARJOIN_CATALOG_ANONYMOUS": "true"}
    found = {variable: _get(properties, name) for name, variable in KEYS.items()}
    if profile := _get(properties, "profile-name"):
        return found | dict.fromkeys(PROFILES, profile) | dict.fromkeys(WEB_IDENTITY, "")
    return found if found[KEY_ID] else {}


def _require_usual_settings_serve(table: Any) -> None:
    variables = _variables(table.io.properties)
    cause = "but the job's other tables have other settings for S3"
    own = variables.get(ENDPOINT, "").rstrip("/")
    if own and own != run(["s3-settings"], {})["endpoint"].rstrip("/"):
        raise UsageError(
            f"an Iceberg table is at {own}, {cause}",
            f"if that server has them all, set {ENDPOINT} to just that URL; otherwise {COPY_HINT}",
        )
    if key_id := variables.get(KEY_ID):
        is_usual = _has_vended_keys(table) or key_id == s3_settings().get("access_key")
    else:
        usual = next(filter(None, map(os.environ.get, reversed(PROFILES))), "default")
        is_overruled = any(map(os.environ.get, (KEY_ID, WEB_IDENTITY[0])))
        is_usual = PROFILE not in variables or (variables[PROFILE] == usual and not is_overruled)
    if not is_usual:
        raise UsageError(
            f"an Iceberg table's catalog names its own {'keys' if key_id else 'profile'}, {cause}",
            f"a job has one identity: give every catalog and the environment the same, or {COPY_HINT}",
        )


def _has_vended_keys(table: Any) -> bool:
    """A REST catalog may make keys for each table, which no user has named."""
    catalog: Any = getattr(table, "catalog", None)
    return is_instance(catalog, "pyiceberg.catalog.rest", "RestCatalog") and (
        _get(catalog.properties, "access-key-id") != _get(table.io.properties, "access-key-id")
    )
