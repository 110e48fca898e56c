import io
import json
import subprocess
import sys
from datetime import date
from threading import Event
from uuid import uuid4

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from botocore.exceptions import ClientError
from deltalake import DeltaTable, write_deltalake
from harness import TIMEOUT_SECONDS, wait_until
from minio import Minio, free_port
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table
from pyarrow import fs
from s3_front import Exchange, in_regions, s3_front

import nearjoin
from nearjoin._storage import s3_settings, store_error


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as minio, pytest.MonkeyPatch.context() as patch:
        for name, value in minio.env.items():
            patch.setenv(name, value)
        yield minio


@pytest.mark.parametrize("name", ["table", "result.parquet", "run%201", "run#1"])
def test_a_result_is_read_from_s3(server, name):
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{server.new_bucket()}/{name}"))


def test_a_delta_table_with_its_own_keys_may_allow_deletion_vectors(server):
    url, keys = f"{server.new_bucket()}/items", {**server.env, "allow_http": "true"}
    allowed = {"delta.enableDeletionVectors": "true"}
    write_deltalake(url, make_table(BASE), storage_options=keys, configuration=allowed)
    assert_nearest(nearjoin.join(QUERIES, DeltaTable(url, storage_options=keys)))


def test_a_delta_table_with_its_own_keys_keeps_lists_that_hold_nulls(server):
    url, keys = f"{server.new_bucket()}/items", {**server.env, "allow_http": "true"}
    # Each row has one null, so the log of an append counts as many nulls as rows.
    columns = {"tags": [[1, None], None] * 3, "shop": [1, 1, 2, 2, None, None], "day": [date(2027, 1, 4)] * 6}
    rows = make_table(BASE[:6], **{name: pa.array(values) for name, values in columns.items()})
    for part in rows[:2], rows[2:]:
        write_deltalake(url, part, storage_options=keys, partition_by=["shop", "day"], mode="append")
    base = DeltaTable(url, storage_options=keys)
    found = nearjoin.join(QUERIES[:1], base, base_columns=list(columns)).to_arrow().sort_by("base_id")
    assert {name: found[f"base_{name}"].to_pylist() for name in columns} == columns


def test_tables_reach_a_cluster_through_s3(server):
    bucket = server.new_bucket()
    with nearjoin.local_cluster(2, threads=1) as cluster:
        assert_nearest(nearjoin.join(QUERIES, make_table(BASE), cluster=cluster, scratch=bucket))
    assert server.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"))["KeyCount"] == 0


def test_handing_over_through_s3_leaves_the_job_its_default_scratch(server):
    assert_nearest(nearjoin.join(QUERIES, BASE, scratch=server.new_bucket(), force_scratch=True))


@pytest.mark.parametrize("scheme", ["s3", "s3a"])
def test_row_numbers_of_matrices_on_s3_are_compared(server, scheme):
    bucket = server.new_bucket().removeprefix("s3://")
    for name, matrix in {"base": BASE, "start": BASE[:10], "middle": BASE[30:40]}.items():
        np.save(content := io.BytesIO(), matrix)
        server.client.put_object(Bucket=bucket, Key=f"{name}.npy", Body=content.getvalue())
    base, start, middle = (f"{scheme}://{bucket}/{name}.npy" for name in ("base", "start", "middle"))
    result = nearjoin.join(start, base, exclude_self=True)
    assert_nearest(result, BASE[:10], allowed=~np.eye(10, len(BASE), dtype=bool))
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(middle, base, exclude_self=True)


@pytest.fixture(scope="module")
def private_server(tmp_path_factory):
    """Its certificate comes from no known authority."""
    (certs := (folder := tmp_path_factory.mktemp("private")) / "certs").mkdir()
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", "private.key", "-out", "public.crt"], cwd=certs, check=True)
    with Minio(folder) as minio:
        yield minio


@pytest.mark.parametrize("name", ["table", "result.parquet"])
@pytest.mark.parametrize("place", ["variable", "file"])
def test_a_private_authority(private_server, monkeypatch, tmp_path, name, place):
    (config := tmp_path / "config").write_text(f"[profile night]\nca_bundle = {private_server.certificate}\n")
    settings = {
        "variable": {"AWS_CA_BUNDLE": private_server.certificate},
        "file": {"AWS_CA_BUNDLE": "", "AWS_CONFIG_FILE": config, "AWS_PROFILE": "night"},
    }
    for variable, value in (private_server.env | settings[place]).items():
        monkeypatch.setenv(variable, str(value))
    bucket = private_server.new_bucket()
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{bucket}/{name}", scratch=bucket))


@pytest.mark.parametrize(
    "config",
    [
        "[default]\nendpoint_url = URL\n[profile other]\nendpoint_url = WRONG",
        "[default]\n# Ours\nendpoint_url=URL # 100%\nENDPOINT_url = WRONG",
        "[ profile  default ]\n# Ours\nendpoint_url=URL # 100%\n[profile other]\nstray",
        "[default]\nendpoint_url = WRONG\ns3 =\n  endpoint_url = URL\n    output = json",
        "[default]\nendpoint_url = WRONG\nservices = ours\n"
        "[services ours]\ns3 =\n  endpoint_url = URL\nsqs =\n  endpoint_url = WRONG",
        "[default]\nendpoint_url = WRONG\nservices = ours\n[services ours]\nS3 =\n  endpoint_url = URL",
    ],
)
def test_an_endpoint_in_the_config_file(server, monkeypatch, tmp_path, config):
    text = config.replace("URL", server.endpoint).replace("WRONG", f"http://127.0.0.1:{free_port()}")
    (tmp_path / "config").write_text(text)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    bucket = server.new_bucket()
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3")
    assert s3_settings()["endpoint_override"] == server.endpoint  # Before any request could go elsewhere.
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{bucket}/table"))


def test_an_endpoint_that_the_sdk_does_not_read_is_refused(server, monkeypatch, tmp_path):
    (tmp_path / "config").write_text(f"[default]\nENDPOINT_URL = {server.endpoint}")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3")
    with pytest.raises(nearjoin.InputError, match="endpoint on line 2"):
        s3_settings()


def test_proxy_variables_are_not_used(server, monkeypatch):
    for variable in ("HTTP_PROXY", "http_proxy"):
        monkeypatch.setenv(variable, f"http://127.0.0.1:{free_port()}")
    for variable in ("NO_PROXY", "no_proxy"):
        monkeypatch.delenv(variable, raising=False)
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{server.new_bucket()}/table"))


def test_a_proxy_is_used_if_asked_for(server, monkeypatch):
    bucket = server.new_bucket()
    with s3_front(server, Exchange.pass_on) as env:
        monkeypatch.setenv("NEARJOIN_S3_USE_PROXY", "true")
        monkeypatch.setenv("http_proxy", env["AWS_ENDPOINT_URL"])
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{free_port()}")
        monkeypatch.setenv("no_proxy", "localhost")
        assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{bucket}/table"))


def test_a_bucket_in_another_region(server, monkeypatch):
    bucket = server.new_bucket()
    with s3_front(server, in_regions({bucket: "eu-west-1"})) as env:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", env["AWS_ENDPOINT_URL"])
        assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{bucket}/table"))


def test_each_version_is_read_around_a_checkpoint(server, monkeypatch, tmp_path):
    bucket = server.new_bucket()
    results = [nearjoin.join(QUERIES, BASE, k, out=f"{bucket}/table") for k in range(1, 14)]
    (odd := tmp_path / "50%20").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(odd))
    for version in (0, 9, 12):
        assert_nearest(results[version], k=version + 1)
    for version in range(8):  # As other tools clean a log.
        server.client.delete_object(
            Bucket=bucket.removeprefix("s3://"), Key=f"table/_delta_log/{version:020}.json"
        )
    for version in (10, 11):
        assert_nearest(results[version], k=version + 1)
    with pytest.raises(nearjoin.InputError, match="replaced or removed"):
        results[8].to_arrow()


@pytest.mark.parametrize(
    ("variable", "kind"),
    [("AWS_SECRET_ACCESS_KEY", nearjoin.InputError), ("AWS_ENDPOINT_URL_S3", nearjoin.UnavailableError)],
)
def test_a_store_that_only_the_cluster_can_use(server, monkeypatch, tmp_path, variable, kind):
    bucket = server.new_bucket()
    with nearjoin.local_cluster(1, threads=1) as cluster, monkeypatch.context() as patch:
        patch.setenv(variable, f"http://127.0.0.1:{free_port()}")  # Neither a key nor a server.
        results = [
            nearjoin.join(QUERIES, BASE, out=f"{bucket}/{name}", cluster=cluster)
            for name in ("t", "r.parquet")
        ]
        for result in results:
            with pytest.raises(kind, match=f"cannot read {result.out}"):
                result.to_arrow()
        with pytest.raises(kind, match=f"cannot write {bucket}"):
            nearjoin.join(QUERIES, BASE, scratch=bucket, cluster=cluster)
    for result in results:
        assert_nearest(result)


def test_a_copy_asks_for_encryption(server, monkeypatch, tmp_path):
    monkeypatch.setenv("NEARJOIN_S3_ENCRYPTION", "aws:kms")
    with pytest.raises(nearjoin.Error, match=r"queries.npy.*KMS"):  # This server has none.
        nearjoin.join(QUERIES, BASE, scratch=server.new_bucket(), out=tmp_path / "out")


def test_a_fork_leaves_a_copy_whole(server):
    script = f"""
import multiprocessing, nearjoin, pyarrow as pa
batch = pa.record_batch({{"vector": [[1.0]]}})
def batches():
    for _ in range(3):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(int)
        yield batch
base = pa.RecordBatchReader.from_batches(batch.schema, batches())
assert len(nearjoin.join([[1.0]], base, scratch="{server.new_bucket()}")) == 3
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_copies_go_when_python_is_killed(server):
    bucket = server.new_bucket().removeprefix("s3://")
    script = f"""
import nearjoin
class Slow:
    def __array__(self, *_, **__):
        input()
nearjoin.join([[1.0]], Slow(), scratch="s3a://{bucket}/copies")
"""
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE) as python:
        wait_until(lambda: server.client.list_objects_v2(Bucket=bucket)["KeyCount"])
        python.kill()
    wait_until(lambda: not server.client.list_objects_v2(Bucket=bucket)["KeyCount"])


def test_a_table_that_only_the_cluster_reads_is_not_taken_to_have_ids(server, monkeypatch):
    bucket = server.new_bucket()
    keys = {**server.env, "allow_http": "true"}
    write_deltalake(f"{bucket}/named", make_table(BASE), storage_options=keys)
    write_deltalake(f"{bucket}/bare", make_table(BASE[::-1]).select(["vector"]), storage_options=keys)
    with nearjoin.local_cluster(1, threads=1) as cluster:
        index = nearjoin.index(f"{bucket}/named", f"{bucket}/index")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "not-the-key")
        queries, options = make_table(BASE[:9]), {"exclude_self": True, "cluster": cluster}
        result = nearjoin.join(queries, f"{bucket}/named", index=index, **options)
        assert_nearest(result, BASE[:9], allowed=~np.eye(9, len(BASE), dtype=bool))
        with pytest.raises(nearjoin.Error, match=r"column .id."):
            nearjoin.join(queries, f"{bucket}/bare", **options)


def test_a_result_that_lands_after_python_was_killed_goes_too(server):
    bucket = server.new_bucket().removeprefix("s3://")
    sent, released, landed = Event(), Event(), Event()

    def hold_the_result(exchange):
        if exchange.command != "PUT" or not exchange.path.endswith("/result.parquet"):
            return exchange.pass_on()
        sent.set()
        released.wait(TIMEOUT_SECONDS)
        exchange.pass_on()
        return landed.set()

    def is_empty():
        return not server.client.list_objects_v2(Bucket=bucket)["KeyCount"]

    with s3_front(server, hold_the_result) as env:
        script = f"""
import nearjoin, os
os.environ.update({env})
nearjoin.join([[1.0]], [[1.0]], scratch="s3://{bucket}/copies")
"""
        with subprocess.Popen([sys.executable, "-c", script]) as python:
            assert sent.wait(TIMEOUT_SECONDS)
            python.kill()
        wait_until(is_empty)
        released.set()
        assert landed.wait(TIMEOUT_SECONDS)
        wait_until(is_empty)


@pytest.mark.parametrize(
    ("profile", "spell", "variables"),
    [
        ("night", str.lower, {"AWS_DEFAULT_PROFILE": "night"}),
        ("night", str.lower, {"AWS_DEFAULT_PROFILE": "night", "AWS_PROFILE": "default"}),
        ("night", str.upper, {"AWS_PROFILE": "night"}),
        ("default", str.upper, {}),
    ],
)
def test_python_reads_with_the_keys_of_the_job(server, monkeypatch, tmp_path, profile, spell, variables):
    bucket = server.new_bucket()
    lines = (
        f"[{{}}]\n{spell('aws_access_key_id')}={server.access_key}\n{spell('aws_secret_access_key')}={{}}\n"
    )
    secrets = {"default": "another"} | {profile: server.secret_key}
    (file := tmp_path / "credentials").write_text("".join(lines.format(*pair) for pair in secrets.items()))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    for name, value in (variables | {"AWS_SHARED_CREDENTIALS_FILE": str(file)}).items():
        monkeypatch.setenv(name, value)
    script = f"import nearjoin; assert len(nearjoin.join([[1.0]], [[1.0]], out='{bucket}/t').to_arrow()) == 1"
    subprocess.run([sys.executable, "-c", script], check=True)  # Arrow may read the file only once.


@pytest.mark.parametrize(
    "spellings", [(str.upper, str.lower), (str.lower, str.upper)], ids=["upper", "lower"]
)
def test_the_credentials_file_comes_first_in_either_case(server, monkeypatch, tmp_path, spellings):
    secrets = {"AWS_SHARED_CREDENTIALS_FILE": server.secret_key, "AWS_CONFIG_FILE": "another"}
    out = f"{server.new_bucket()}/t"
    for spell, (variable, secret) in zip(spellings, secrets.items(), strict=True):
        keys = f"{spell('aws_access_key_id')}={server.access_key}\n{spell('aws_secret_access_key')}={secret}"
        (tmp_path / variable).write_text(f"[default]\n{keys}\n")
        monkeypatch.setenv(variable, str(tmp_path / variable))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    script = f"import nearjoin; assert len(nearjoin.join([[1.0]], [[1.0]], out='{out}').to_arrow()) == 1"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_result_is_read_after_a_checkpoint_with_a_sidecar(server):
    bucket = server.new_bucket().removeprefix("s3://")

    def put(name, *actions, content=None):
        content = content or "".join(json.dumps(action) + "\n" for action in actions)
        server.client.put_object(Bucket=bucket, Key=f"t/_delta_log/{name}", Body=content)

    nearjoin.join(QUERIES, BASE, 1, out=f"s3://{bucket}/t")
    first = server.client.get_object(Bucket=bucket, Key=f"t/_delta_log/{0:020}.json")["Body"]
    actions = list(map(json.loads, first.iter_lines()))
    features = {name: ["v2Checkpoint"] for name in ("readerFeatures", "writerFeatures")}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}
    put(f"{1:020}.json", protocol)
    fields = {"path": pa.string(), "partitionValues": pa.map_(pa.string(), pa.string()), "size": pa.int64()}
    fields |= {"modificationTime": pa.int64(), "dataChange": pa.bool_()}
    adds = [action["add"] | {"partitionValues": []} for action in actions if "add" in action]
    pq.write_table(pa.table({"add": pa.array(adds, pa.struct(fields))}), sidecar := io.BytesIO())
    put("_sidecars/adds.parquet", content=sidecar.getvalue())
    put(
        f"{1:020}.checkpoint.{uuid4()}.json",
        {"checkpointMetadata": {"version": 1}},
        protocol,
        *(action for action in actions if action.keys() & {"metaData", "txn"}),
        {"sidecar": {"path": "adds.parquet", "sizeInBytes": sidecar.tell(), "modificationTime": 1}},
    )
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"s3://{bucket}/t"))


def test_python_reads_under_no_other_identity(server, monkeypatch, tmp_path):
    keys = f"aws_access_key_id={server.access_key}\naws_secret_access_key={server.secret_key}"
    (file := tmp_path / "credentials").write_text(f"[default]\n{keys}\n")
    bucket = server.new_bucket()
    with nearjoin.local_cluster(1, threads=1) as cluster:
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(file))
        monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
        result = nearjoin.join(QUERIES, BASE, out=f"{bucket}/result.parquet", cluster=cluster)
    with pytest.raises(nearjoin.UnavailableError, match="credentials gave none"):
        result.to_arrow()


@pytest.mark.parametrize(
    ("status", "code", "kind"),
    [
        (400, "ExpiredToken", nearjoin.UnavailableError),
        (400, "KMS.ThrottlingException", nearjoin.UnavailableError),
        (400, "ThrottlingException", nearjoin.UnavailableError),
        (403, "QuotaExceeded", nearjoin.UnavailableError),
        (409, "OperationAborted", nearjoin.UnavailableError),
        (500, "InternalError", nearjoin.UnavailableError),
        (503, "SlowDown", nearjoin.UnavailableError),
        (400, "KMS.DisabledException", nearjoin.InputError),
        (403, "AccessDenied", nearjoin.InputError),
        (501, "NotImplemented", nearjoin.InputError),
    ],
)
def test_python_tells_passing_faults_as_the_program_does(server, status, code, kind):
    with s3_front(server, lambda exchange: exchange.refuse(status, code)) as env:
        settings = {"endpoint_override": env["AWS_ENDPOINT_URL"], "region": env["AWS_REGION"]}
        arrow = fs.S3FileSystem(**settings, retry_strategy=fs.AwsStandardS3RetryStrategy(1))
        with pytest.raises(OSError) as of_arrow:
            arrow.get_file_info(fs.FileSelector("bucket/t"))
    of_s3fs = PermissionError("no")
    of_s3fs.__cause__ = ClientError(
        {"Error": {"Code": code}, "ResponseMetadata": {"HTTPStatusCode": status}}, ""
    )
    assert [type(store_error("read", error)) for error in (of_arrow.value, of_s3fs)] == [kind, kind]
