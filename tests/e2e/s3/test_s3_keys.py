"""Short-lived S3 keys whose source is away, against a real MinIO."""

import json
import os
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT, UNAVAILABLE
from minio import Minio
from oracle import brute_force, make_table, read_rows, write_inputs
from s3_front import s3_front

QUERIES = make_table(np.random.default_rng(0).normal(size=(20, 8)).astype(np.float32))
BASE = make_table(np.random.default_rng(1).normal(size=(300, 8)).astype(np.float32))


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def bucket(minio):
    name = minio.new_bucket().removeprefix("s3://")
    pq.write_table(BASE, f"{name}/base.parquet", filesystem=minio.filesystem)
    return name


@pytest.fixture
def join(bucket, tmp_path):
    """Reads the base from the bucket, and writes to the last argument."""
    arguments = write_inputs(tmp_path, QUERIES, BASE)
    arguments[arguments.index("--base") + 1] = f"s3://{bucket}/base.parquet"
    return [arguments[0], "-k", 5, *arguments[1:]]


def without_keys(minio):
    return minio.env | {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}


def keys_from_a_process(minio, folder, first_failure, last_failure):
    """The keys are always about to expire, so each request asks for new ones. The calls count from 1."""
    keys = {"Version": 1, "AccessKeyId": minio.access_key, "SecretAccessKey": minio.secret_key}
    (folder / "keys.json").write_text(json.dumps(keys | {"Expiration": "SOON"}))
    (folder / "keys.sh").write_text(f"""
        cd "$(dirname "$0")"
        echo >> calls
        call=$(wc -l < calls)
        [ $call -ge {first_failure} ] && [ $call -le {last_failure} ] && exit 1
        sed "s/SOON/$(date -u -d +4sec +%FT%TZ)/" keys.json
    """)
    (folder / "config").write_text(f"[default]\ncredential_process = /bin/sh {folder}/keys.sh\n")
    return without_keys(minio) | {"AWS_CONFIG_FILE": str(folder / "config")}


@pytest.fixture
def another_identity():
    """The variable that offers keys which the store does not know, after every other source."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            keys = {"AccessKeyId": "other", "SecretAccessKey": "other", "Token": "other"}
            body = json.dumps(keys | {"Expiration": "2099-01-01T00:00:00Z"}).encode()
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"http://127.0.0.1:{server.server_port}/"}
        server.shutdown()


@pytest.mark.parametrize("first_failure", [1, 2, 4])
def test_a_job_waits_for_its_keys(nearjoin, minio, join, tmp_path, first_failure):
    nearjoin.run(*join, env=keys_from_a_process(minio, tmp_path, first_failure, 12))
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)
    assert os.path.getsize(tmp_path / "calls") > 12


@pytest.mark.parametrize("first_failure", [1, 2], ids=["at the start", "at a renewal"])
def test_a_failure_does_not_change_the_identity(
    nearjoin, minio, join, tmp_path, another_identity, first_failure
):
    nearjoin.run(*join, env=keys_from_a_process(minio, tmp_path, first_failure, 6) | another_identity)
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


def in_the_credentials_file(env, config):
    return env | {"AWS_SHARED_CREDENTIALS_FILE": env["AWS_CONFIG_FILE"], "AWS_CONFIG_FILE": str(config)}


def test_nothing_stands_in_for_a_process_in_the_credentials_file(
    nearjoin, minio, join, tmp_path, another_identity
):
    env = in_the_credentials_file(keys_from_a_process(minio, tmp_path, 1, 6), os.devnull)
    nearjoin.run(*join, env=env | another_identity)
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


def test_such_a_process_comes_before_the_config_files_keys(nearjoin, minio, join, tmp_path):
    (config := tmp_path / "other").write_text("[default]\nAWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=a\n")
    nearjoin.run(*join, env=in_the_credentials_file(keys_from_a_process(minio, tmp_path, 0, 0), config))
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


def test_a_process_comes_before_keys_beside_it_and_may_print_warnings(nearjoin, minio, join, tmp_path):
    env = keys_from_a_process(minio, tmp_path, 0, 0)
    for file, lines in {"config": OTHER_KEYS, "keys.sh": "echo warning >&2"}.items():
        (tmp_path / file).write_text((tmp_path / file).read_text() + lines)
    nearjoin.run(*join, env=env)
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


def test_a_source_that_stays_away_is_named(nearjoin, minio, bucket, tmp_path):
    env = keys_from_a_process(minio, tmp_path, 1, 10**9)
    refusal = nearjoin.run("digest", f"s3://{bucket}/out.parquet", env=env, code=UNAVAILABLE).stderr
    assert "the source of the AWS credentials gave none" in refusal


KEYS = "aws_access_key_id = ID\naws_secret_access_key = SECRET\n"
OTHER_KEYS = "aws_access_key_id = other\naws_secret_access_key = other\n"


@pytest.fixture
def with_files(minio, tmp_path, another_identity):
    """Gives the variables for the two AWS files, in which ID and SECRET are the store's."""

    def variables(credentials, config=""):
        files = {"AWS_SHARED_CREDENTIALS_FILE": credentials, "AWS_CONFIG_FILE": config}
        for name, text in files.items():
            keys = text.replace(" ID", f" {minio.access_key}").replace(" SECRET", f" {minio.secret_key}")
            (tmp_path / name).write_text(keys)
        paths = {name: str(tmp_path / name) for name in files}
        return without_keys(minio) | another_identity | paths | {"HOME": str(tmp_path)}

    return variables


@pytest.mark.parametrize(
    ("profile", "credentials", "config"),
    [
        ("", "[default]\n" + KEYS.replace(" =", ":"), ""),
        ("", "[default]\n" + KEYS.replace(" =", ":"), "[default]\n" + OTHER_KEYS),
        ("", "[default]\n" + KEYS.replace("aws_", "Aws_"), ""),
        ("", "[default]\n" + KEYS.replace("\n", " # Ours\r\n") + "[other]\n" + OTHER_KEYS, ""),
        ("", "[default]\n" + KEYS.replace(" =", ":"), "[default]\ncredential_process = false\n"),
        ("", "", "[default]\naws_session_token = other\n" + OTHER_KEYS + "[profile default]\n" + KEYS),
        ("p", "[DEFAULT]\n" + KEYS + "[p]\n", ""),
        ("p", "[p]\n" + KEYS.replace("aws_", "  aws_"), ""),
        ("a b", "[a b]\n" + KEYS, ""),
        ("a b", "", f'[profile "a b"]\n{KEYS}s3 =\n  aws_access_key_id = other\n[profile a]\n{OTHER_KEYS}'),
    ],
    ids=[
        "colons",
        "two files",
        "mixed case",
        "comments",
        "a later process",
        "two defaults",
        "inherited",
        "indented",
        "a space",
        "config",
    ],
)
def test_keys_are_read_as_the_aws_tools_read_them(nearjoin, join, with_files, profile, credentials, config):
    nearjoin.run(*join, env=with_files(credentials, config) | {"AWS_PROFILE": profile})
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


@pytest.mark.parametrize(
    ("variables", "credentials", "config"),
    [
        ({"AWS_PROFILE": "nigth"}, "[night]\n" + KEYS, ""),
        ({"AWS_ACCESS_KEY_ID": "named"}, "[default]\n" + KEYS, ""),
        ({}, "[default]\naws_access_key_id: named\n", "[default]\n" + KEYS),
        ({}, "", "[default]\nlogin_session = arn:aws:iam::1:user/night\n"),
        ({}, "", "[default]\nsso_account_id = 1\n"),
        ({}, "", "[default]\ncredential_process: false\n"),
        ({}, "", "[default]\ncredential_process = false\n[profile other]\nstray\n"),
        ({}, "", "[default]\nrole_arn = arn:aws:iam::1:role/night\n"),
        ({}, "[default]\n" + KEYS, "[default]\nrole_arn: arn:aws:iam::1:role/night\n"),
        ({"AWS_CONTAINER_CREDENTIALS_FULL_URI": "nowhere"}, "", ""),
        ({}, "", "[default]\ncredential_process = false\n" + KEYS),
        ({}, "[default]\ncredential_process = false\n", "[default]\n" + KEYS),
        ({}, "[default]\n" + KEYS, "[default]\nsso_role_name = night\n"),
        ({"AWS_WEB_IDENTITY_TOKEN_FILE": "/no/token"}, "[default]\n" + KEYS, ""),
        ({}, "[default]\naws_access_key_id =\naws_secret_access_key =\n", ""),
        ({"AWS_SHARED_CREDENTIALS_FILE": "$HOME/keys"}, "", ""),
    ],
    ids=[
        "mistyped",
        "no secret",
        "half a profile",
        "login",
        "sso",
        "process",
        "stray line",
        "role",
        "role and keys",
        "container",
        "process and keys",
        "the same in two files",
        "sso and keys",
        "web identity and keys",
        "blank keys",
        "a variable in the path",
    ],
)
def test_nothing_stands_in_for_named_keys(
    nearjoin, minio, bucket, with_files, variables, credentials, config
):
    sent = []
    with s3_front(minio, lambda exchange: (sent.append(exchange.headers), exchange.pass_on())) as front:
        endpoints = {name: url for name, url in front.items() if "ENDPOINT" in name}
        env = with_files(credentials, config) | endpoints | variables
        refusal = nearjoin.run("digest", f"s3://{bucket}/out.parquet", env=env, code=UNAVAILABLE).stderr
    assert "AWS_PROFILE" in refusal
    assert not sent


def test_a_files_path_may_begin_with_a_tilde(nearjoin, join, with_files):
    name = "AWS_SHARED_CREDENTIALS_FILE"
    nearjoin.run(*join, env=with_files("[default]\n" + KEYS) | {name: f"~/{name}"})
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)


def test_with_no_source_only_a_public_bucket_is_read(nearjoin, minio, bucket, join):
    assert "AccessDenied" in nearjoin.run(*join, env=without_keys(minio), code=INPUT).stderr
    anyone_reads = {
        "Effect": "Allow",
        "Principal": {"AWS": ["*"]},
        "Action": ["s3:GetObject", "s3:ListBucket"],
        "Resource": [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"],
    }
    policy = {"Version": "2012-10-17", "Statement": [anyone_reads]}
    minio.client.put_bucket_policy(Bucket=bucket, Policy=json.dumps(policy))
    nearjoin.run(*join, env=without_keys(minio))
    assert read_rows(join[-1]) == brute_force(QUERIES, BASE, 5)
