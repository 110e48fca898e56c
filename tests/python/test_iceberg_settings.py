"""A catalog's settings for S3 hold for the whole job, or the job is refused."""

import copy
import re
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pyarrow as pa
import pytest
from harness import Cluster
from iceberg_tables import new_table, on_minio
from minio import Minio
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table
from rest_catalog import through_rest
from s3_front import s3_front

import nearjoin
from tests.e2e.conftest import isolated_nearjoin

ENCRYPTION = "x-amz-server-side-encryption"
KMS_KEY = f"{ENCRYPTION}-aws-kms-key-id"


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def lake(minio, tmp_path, monkeypatch):
    """A store that takes any keys and notes each request. The environment has other keys than its catalog."""
    lake = SimpleNamespace(seen=[], expired=0)

    def note(exchange):
        lake.seen.append(copy.copy(exchange))  # It serves the next request of its connection too.
        if lake.expired and "_marks" in exchange.path:  # Only the commit goes there.
            lake.expired -= 1
            return exchange.refuse(400, "ExpiredToken")
        return exchange.pass_on(without=[ENCRYPTION, KMS_KEY])

    def table(name, settings):
        """It is made with plain settings, since PyIceberg's own requests are not in question."""
        rows = make_table(BASE)
        made = new_table(tmp_path, pa.schema([]) if name == "out" else rows.schema, name, **plain)
        if name != "out":
            made.append(rows)
        for properties in made.io.properties, made.catalog.properties:
            properties.update(settings)
        lake.seen.clear()
        return made

    (file := tmp_path / "credentials").write_text("[lake]\naws_access_key_id=lake\naws_secret_access_key=x\n")
    with s3_front(minio, note) as env:
        own = {"AWS_ACCESS_KEY_ID": "usual", "AWS_DEFAULT_REGION": "us-west-2"}
        for name, value in (env | own | {"AWS_SHARED_CREDENTIALS_FILE": str(file)}).items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")  # The front takes no chunks.
        # PyIceberg goes to the server behind, unless a test gives it the front.
        plain = on_minio(minio)
        lake.table, lake.front = table, {"s3.endpoint": env["AWS_ENDPOINT_URL"]}
        yield lake


NO_KEYS = {"s3.access-key-id": "", "s3.secret-access-key": ""}
PROFILE = NO_KEYS | {"s3.profile-name": "lake"}


def signers(requests):
    found = (
        re.search(r"Credential=(.+?)/\d+/(.+?)/", each.headers["Authorization"] or "") for each in requests
    )
    return {each and each.groups() for each in found}


@pytest.mark.parametrize(
    ("settings", "signer"),
    [(PROFILE, ("lake", "eu-west-1")), ({"s3.anonymous": "true"}, None)],
    ids=["profile", "anonymous"],
)
def test_a_catalogs_identity_and_region_come_before_the_environments(lake, settings, signer):
    items = lake.table("items", lake.front | settings | {"s3.region": "eu-west-1"})
    assert_nearest(nearjoin.join(QUERIES, items))
    assert signers(lake.seen) == {signer}


def test_python_handles_a_jobs_files_under_the_catalogs_profile(lake):
    assert_nearest(nearjoin.join(QUERIES, BASE, out=lake.table("out", lake.front | PROFILE)))
    # PyIceberg knows profiles only with s3fs, and writes its manifests and the marks as it does any file.
    own = [each for each in lake.seen if not re.search("metadata|_marks", each.path)]
    assert {key for key, _ in signers(own)} == {"lake"}


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        (PROFILE, "its own profile"),
        ({}, "its own keys"),
        (NO_KEYS | {"s3.role-arn": "night"}, "the role night"),
    ],
)
def test_a_job_that_cannot_have_a_named_identity_is_refused(lake, minio, settings, cause):
    with pytest.raises(nearjoin.UsageError, match=cause):
        nearjoin.join(QUERIES, lake.table("items", lake.front | settings), out=f"{minio.new_bucket()}/out")
    assert not lake.seen


def test_a_result_goes_to_no_other_server_than_its_catalogs(lake, minio, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", minio.access_key)
    with pytest.raises(nearjoin.UsageError, match=f"is at {minio.endpoint}"):
        nearjoin.join(QUERIES, BASE, out=lake.table("out", NO_KEYS), exclude=f"{minio.new_bucket()}/seen")
    assert not lake.seen


def test_the_usual_settings_serve_where_they_name_the_same_profile(lake, minio, monkeypatch):
    items = lake.table("items", lake.front | PROFILE)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.setenv("AWS_PROFILE", "lake")
    assert_nearest(nearjoin.join(QUERIES, items, out=f"{minio.new_bucket()}/out"))
    assert {key for key, _ in signers(lake.seen)} == {"lake"}


def test_the_usual_settings_serve_for_keys_that_a_catalog_has_made(lake, minio):
    items = lake.table("items", lake.front)
    with through_rest(items, {}) as loaded:
        loaded.io = items.io
        assert_nearest(nearjoin.join(QUERIES, loaded.scan(), out=f"{minio.new_bucket()}/out"))
    assert {key for key, _ in signers(each for each in lake.seen if "metadata" not in each.path)} == {"usual"}


@pytest.mark.parametrize(
    "settings",
    [
        {"s3.server-side-encryption": "aws:kms", "s3.sse-kms-key-id": "alias/lake"},
        {"s3.sse.type": "kms", "s3.sse.key": "alias/lake"},
    ],
)
def test_a_result_is_encrypted_as_its_catalog_asks(lake, monkeypatch, settings):
    monkeypatch.setenv("NEARJOIN_S3_ENCRYPTION", "AES256")
    items, out = lake.table("items", lake.front), lake.table("out", lake.front | settings)
    assert_nearest(nearjoin.join(QUERIES, items, out=out))
    parts = [
        each.headers
        for each in lake.seen
        if each.command in ("PUT", "POST") and re.search(r"\.pq(\?uploads=?)?$", each.path)
    ]
    assert {(headers[ENCRYPTION], headers[KMS_KEY]) for headers in parts} == {("aws:kms", "alias/lake")}


KMS = {"NEARJOIN_S3_ENCRYPTION": "aws:kms", "NEARJOIN_S3_KMS_KEY": "alias/lake"}
NO_KMS = dict.fromkeys(KMS, "")


@pytest.mark.parametrize(
    ("leader", "workers"),
    [
        (KMS, [KMS]),
        (KMS, [NO_KMS, KMS]),
        (KMS, [NO_KMS]),
        (KMS, [KMS | {"NEARJOIN_S3_KMS_KEY": "alias/other"}]),
        (NO_KMS, [KMS]),
    ],
    ids=["all", "one worker of two", "no worker", "another key", "not the leader"],
)
def test_no_node_writes_without_the_encryption_of_the_catalog(
    lake, monkeypatch, tmp_path_factory, leader, workers
):
    asked = {"s3.server-side-encryption": "aws:kms", "s3.sse-kms-key-id": "alias/lake"}
    items, out = lake.table("items", lake.front), lake.table("out", lake.front | asked)
    for name, value in KMS.items():
        monkeypatch.setenv(name, value)
    with ExitStack() as stack:
        program = stack.enter_context(contextmanager(isolated_nearjoin)(tmp_path_factory))
        cluster = Cluster(
            program, tmp_path_factory.mktemp("cluster"), len(workers), "--threads", 1, env=leader
        )
        stack.callback(cluster.down)
        for worker, own in zip(cluster.workers, workers, strict=True):
            cluster.kill(worker)
            worker["env"] = own
            cluster.restart(worker)
        options = {"out": out, "cluster": cluster.file, "min_workers": len(workers), "block_rows": 100}
        if leader == KMS and KMS in workers:
            assert_nearest(nearjoin.join(items, items, **options), BASE)
        else:
            with pytest.raises(nearjoin.Error, match="NEARJOIN_S3_KMS_KEY=alias/lake on every node"):
                nearjoin.join(items, items, **options)
    writes = [each for each in lake.seen if each.command in ("PUT", "POST")]
    rows = [each.headers for each in writes if re.search(r"\.pq(\?uploads=?)?$", each.path)]
    assert {(headers[ENCRYPTION], headers[KMS_KEY]) for headers in rows} <= {tuple(KMS.values())}
    assert bool(rows) == (leader == KMS and KMS in workers)


def test_a_cluster_writes_for_a_catalog_that_asks_for_aes256_only_with_it(lake, monkeypatch):
    items = lake.table("items", lake.front)
    out = lake.table("out", lake.front | {"s3.server-side-encryption": "AES256"})
    with (
        nearjoin.local_cluster(1, threads=1) as cluster,
        pytest.raises(nearjoin.UsageError, match="NEARJOIN_S3_ENCRYPTION=AES256 on every node"),
    ):
        nearjoin.join(items, items, out=out, cluster=cluster)
    monkeypatch.setenv("NEARJOIN_S3_ENCRYPTION", "AES256")
    with nearjoin.local_cluster(1, threads=1) as cluster:
        assert_nearest(nearjoin.join(QUERIES, items, out=out, cluster=cluster))


def test_a_commit_outlasts_an_expired_token(lake):
    out, lake.expired = lake.table("out", lake.front), 3
    nearjoin.join(QUERIES, BASE, out=out)
    assert (lake.expired, out.scan().count()) == (0, 20 * len(QUERIES))
