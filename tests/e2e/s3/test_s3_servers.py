"""S3 servers that behave otherwise than MinIO."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from minio import Minio
from oracle import brute_force, make_table, write_inputs
from s3_front import in_regions, s3_front

QUERIES = make_table(np.random.default_rng(0).normal(size=(20, 8)).astype(np.float32))
BASE = make_table(np.random.default_rng(1).normal(size=(300, 8)).astype(np.float32))


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def join(tmp_path):
    """Up to the output's name."""
    command, *arguments, _ = write_inputs(tmp_path, QUERIES, BASE)
    return [command, "-k", 5, *arguments]


def assert_result(minio, url):
    table = pq.read_table(url.removeprefix("s3://"), filesystem=minio.filesystem)
    assert sorted(zip(*table.to_pydict().values(), strict=True)) == brute_force(QUERIES, BASE, 5)


def keys(minio, bucket):
    listing = minio.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"))
    return [entry["Key"] for entry in listing.get("Contents", [])]


def ignoring(header, method):
    return lambda exchange: exchange.pass_on(without=[header] * (exchange.command == method))


def matching_no_etag(exchange):
    if exchange.command != "GET" and "If-Match" in exchange.headers:
        return exchange.refuse(412, "PreconditionFailed")
    return exchange.pass_on()


@pytest.mark.parametrize(
    ("behaviour", "flaw"),
    [
        (ignoring("If-Match", "PUT"), "ignores If-Match on a put"),
        (matching_no_etag, "refuses a true If-Match on a put"),
    ],
)
def test_a_server_that_cannot_replace_a_file_safely_takes_only_tables(nearjoin, minio, join, behaviour, flaw):
    bucket = minio.new_bucket()
    with s3_front(minio, behaviour) as env:
        assert flaw in nearjoin.run(*join, f"{bucket}/out.parquet", env=env, code=USAGE).stderr
        assert keys(minio, bucket) == []
        nearjoin.run(*join, f"{bucket}/table", env=env)


@pytest.mark.parametrize("header", ["If-Match", "If-None-Match"])
@pytest.mark.parametrize(
    ("rows", "note_bytes"), [(100_000, 1), (100, 100_000)], ids=["foreseen", "unforeseen"]
)
def test_a_server_that_ignores_a_condition_on_parts_takes_only_small_files(
    nearjoin, minio, join, tmp_path, header, rows, note_bytes
):
    out, paths = f"{minio.new_bucket()}/out.parquet", []
    random = np.random.default_rng(2)
    notes = [random.bytes(note_bytes) for _ in range(rows)]
    pq.write_table(make_table(random.normal(size=(rows, 8)), note=notes), tmp_path / "large.parquet")

    def behaviour(exchange):
        paths.append(exchange.path)
        ignoring(header, "POST")(exchange)

    with s3_front(minio, behaviour) as env:
        nearjoin.run(*join, out, env=env)
        paths.clear()
        join[join.index("--queries") + 1] = tmp_path / "large.parquet"
        refusal = nearjoin.run(*join, out, "--query-columns", "note", env=env, code=USAGE).stderr
    assert f"ignores {header} on a multipart upload" in refusal
    assert any(path.endswith(".pq") for path in paths) == (rows == 100)
    assert_result(minio, out)
    nearjoin.run(*join, out, "--query-columns", "note", env=minio.env)
    assert "Uploads" not in minio.client.list_multipart_uploads(Bucket=out.split("/")[2])


def test_a_cluster_probes_the_conditions_too(nearjoin, start_cluster, minio, join):
    with s3_front(minio, ignoring("If-Match", "PUT")) as env:
        out = [f"{minio.new_bucket()}/out.parquet", "--cluster", start_cluster(1, env=env).file]
        assert "ignores If-Match" in nearjoin.run(*join, *out, env=env, code=USAGE).stderr


def test_the_probe_of_a_sound_server_leaves_nothing(nearjoin, minio, join):
    bucket = minio.new_bucket()
    nearjoin.run(*join, f"{bucket}/out.parquet", env=minio.env)
    assert keys(minio, bucket) == ["out.parquet"]
    assert "Uploads" not in minio.client.list_multipart_uploads(Bucket=bucket.removeprefix("s3://"))
    assert_result(minio, f"{bucket}/out.parquet")


@pytest.fixture
def join_on_s3(minio, join):
    """Its base is in a bucket of its own, which is returned too."""
    bucket = minio.new_bucket()
    pq.write_table(BASE, f"{bucket.removeprefix('s3://')}/base.parquet", filesystem=minio.filesystem)
    join[join.index("--base") + 1] = f"{bucket}/base.parquet"
    return bucket, join


def test_each_bucket_is_asked_in_its_own_region(nearjoin, minio, join_on_s3):
    (inputs, join), outputs = join_on_s3, minio.new_bucket()
    behaviour, misdirected = in_regions({inputs: "eu-west-1", outputs: "ap-south-1"}), []

    def counting(exchange):
        misdirected.append("/us-east-1/" in exchange.headers["Authorization"])
        behaviour(exchange)

    with s3_front(minio, counting) as env:
        nearjoin.run(*join, f"{outputs}/out.parquet", env=env)
    assert_result(minio, f"{outputs}/out.parquet")
    assert 2 <= sum(misdirected) < len(misdirected) / 5


@pytest.mark.parametrize("name", ["out.parquet", "table"])
def test_a_bucket_that_demands_payment_and_encryption(nearjoin, minio, join_on_s3, name):
    bucket, join = join_on_s3
    encryption = {
        "x-amz-server-side-encryption": "aws:kms",
        "x-amz-server-side-encryption-aws-kms-key-id": "k",
    }

    def demanding(exchange):
        creates = "?uploads" in exchange.path or (exchange.command == "PUT" and "?" not in exchange.path)
        wanted = (encryption if creates else dict.fromkeys(encryption)) | {"x-amz-request-payer": "requester"}
        if all(exchange.headers[header] == value for header, value in wanted.items()):
            return exchange.pass_on(without=encryption)
        return exchange.refuse(403, "AccessDenied")

    pays = {"NEARJOIN_S3_REQUESTER_PAYS": "true"}
    encrypts = {"NEARJOIN_S3_ENCRYPTION": "aws:kms", "NEARJOIN_S3_KMS_KEY": "k"}
    with s3_front(minio, demanding) as env:
        for half in pays, encrypts:
            assert (
                "AccessDenied" in nearjoin.run(*join, f"{bucket}/{name}", env=env | half, code=INPUT).stderr
            )
        report = nearjoin.json(*join, f"{bucket}/{name}", env=env | pays | encrypts)
    assert report["result_rows"] == 5 * len(QUERIES)
    assert "Uploads" not in minio.client.list_multipart_uploads(Bucket=bucket.removeprefix("s3://"))


@pytest.mark.parametrize("setting", ["REQUESTER_PAYS", "USE_PROXY", "ENCRYPTION", "KMS_KEY"])
def test_a_setting_that_makes_no_sense_is_refused(nearjoin, minio, join, setting):
    env = minio.env | {f"NEARJOIN_S3_{setting}": "yes"}
    assert setting in nearjoin.run(*join, f"{minio.new_bucket()}/table", env=env, code=INPUT).stderr
