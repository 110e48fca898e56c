"""Inputs, state and output on a real MinIO, also while it is down."""

import os
import subprocess
import time

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import BINARY, INPUT, TIMEOUT_SECONDS, UNAVAILABLE, USAGE, wait_until
from minio import Minio
from oracle import brute_force, make_table, read_rows, write_inputs

K = 5
QUERIES = make_table(np.random.default_rng(0).normal(size=(60, 8)).astype(np.float32))
BASE = make_table(np.random.default_rng(1).normal(size=(900, 8)).astype(np.float32))


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


def upload(minio, table, url):
    pq.write_table(table, url.removeprefix("s3://"), filesystem=minio.filesystem, row_group_size=2000)


def upload_inputs(minio, queries=QUERIES, base=BASE):
    """Returns a new bucket, and the arguments of a join of what it holds, up to the output's name."""
    bucket = minio.new_bucket()
    upload(minio, queries, f"{bucket}/my queries+é.parquet")
    half = len(base) // 2
    for day, part in enumerate([base.slice(0, half), base.slice(half)]):
        upload(minio, part, f"{bucket}/base/day={day}/part%20.parquet")
    minio.client.put_object(Bucket=bucket.removeprefix("s3://"), Key="base/empty/")
    inputs = ["--queries", f"{bucket}/my queries+é.parquet", "--base", f"{bucket}/base/"]
    return bucket, ["join", *inputs, "-k", K, "--out"]


def sorted_rows(table):
    return sorted(zip(*table.to_pydict().values(), strict=True))


def delta_rows(minio, url):
    return sorted_rows(DeltaTable(url, storage_options=minio.storage_options).to_pyarrow_table())


def keys(minio, bucket, prefix=""):
    listing = minio.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"), Prefix=prefix)
    return [entry["Key"] for entry in listing.get("Contents", [])]


def test_the_store_keeps_its_contract(minio):
    subprocess.run(
        [BINARY.with_name("store_test"), "--gtest_filter=*/S3"],
        env=os.environ | minio.env | {"NEARJOIN_TEST_BUCKET": minio.new_bucket()},
        check=True,
    )


def test_a_bucket_with_object_lock_takes_puts_and_uploads(minio):
    bucket = minio.new_bucket(ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
    minio.client.put_object_lock_configuration(
        Bucket=bucket.removeprefix("s3://"),
        ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule},
    )
    subprocess.run(
        [BINARY.with_name("store_test"), "--gtest_filter=*PutsGets*/S3:*AnUpload*/S3"],
        env=os.environ | minio.env | {"NEARJOIN_TEST_BUCKET": bucket},
        check=True,
    )


def test_one_process_writes_a_table_and_a_file(nearjoin, minio):
    bucket, join = upload_inputs(minio)
    expected = brute_force(QUERIES, BASE, K)
    for version in range(2):
        assert nearjoin.json(*join, f"{bucket}/out", env=minio.env)["version"] == version
        assert delta_rows(minio, f"{bucket}/out") == expected

    nearjoin.run(*join, f"{bucket}/single/out.parquet".replace("s3:", "s3a:"), env=minio.env)
    assert keys(minio, bucket, "single/") == ["single/out.parquet"]
    path = f"{bucket}/single/out.parquet".removeprefix("s3://")
    assert sorted_rows(pq.read_table(path, filesystem=minio.filesystem)) == expected


def test_a_delta_input_and_a_whole_bucket_as_output(nearjoin, minio):
    (bucket, join), out = upload_inputs(minio), minio.new_bucket()
    table = BASE.append_column("shop", [["a b", "50%"] * (len(BASE) // 2)])
    write_deltalake(f"{bucket}/table", table, partition_by=["shop"], storage_options=minio.storage_options)
    DeltaTable(f"{bucket}/table", storage_options=minio.storage_options).create_checkpoint()
    join[join.index("--base") + 1] = f"{bucket}/table"
    nearjoin.run(*join, out, env=minio.env)
    assert delta_rows(minio, out) == brute_force(QUERIES, BASE, K)


def test_lasting_faults_name_their_cause(nearjoin, minio):
    bucket, join = upload_inputs(minio)
    upload(minio, BASE, f"{bucket}/theirs/part.parquet")
    before = keys(minio, bucket)
    assert "NoSuchBucket" in nearjoin.run(*join, "s3://missing/out", env=minio.env, code=INPUT).stderr
    assert "did not write" in nearjoin.run(*join, f"{bucket}/theirs", env=minio.env, code=USAGE).stderr
    wrong_key = minio.env | {"AWS_SECRET_ACCESS_KEY": "not-the-secret"}
    refusal = nearjoin.run(*join, f"{bucket}/out", env=wrong_key, code=INPUT).stderr
    assert "credentials" in refusal and "not-the-secret" not in refusal
    assert keys(minio, bucket) == before


def test_settings_from_a_profile_and_a_private_authority(nearjoin, tmp_path):
    certs = tmp_path / "minio/certs"
    certs.mkdir(parents=True)
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", "private.key", "-out", "public.crt"], cwd=certs, check=True)
    with Minio(tmp_path / "minio") as minio:
        (tmp_path / "config").write_text(f"[profile night]\nca_bundle = {minio.certificate}\n")
        join = [*write_inputs(tmp_path, QUERIES, BASE)[:-1], f"{minio.new_bucket()}/out"]
        assert (
            "AWS_CA_BUNDLE" in nearjoin.run(*join, env=minio.env | {"AWS_CA_BUNDLE": ""}, code=INPUT).stderr
        )
        profile = {"AWS_CONFIG_FILE": str(tmp_path / "config"), "AWS_PROFILE": "night", "AWS_CA_BUNDLE": ""}
        for version, settings in enumerate([{"AWS_CA_BUNDLE": str(minio.certificate)}, profile]):
            assert nearjoin.json(*join, env=minio.env | settings)["version"] == version


def test_a_cluster_serves_only_its_prefixes_and_keeps_no_secret(nearjoin, start_cluster, minio):
    bucket, join = upload_inputs(minio)
    cluster = start_cluster(3, "--state", f"{bucket}/state", "--serve", bucket, env=minio.env)
    nearjoin.run(*join, f"{bucket}/out", "--cluster", cluster.file, "--block-rows", 16)
    assert delta_rows(minio, f"{bucket}/out") == brute_force(QUERIES, BASE, K)
    assert (
        "outside" in nearjoin.run(*join, f"{bucket}-other/out", "--cluster", cluster.file, code=USAGE).stderr
    )

    name = bucket.removeprefix("s3://")
    records = [key for key in keys(minio, bucket) if key.endswith(("plan.json", "outcome.json", "0.json"))]
    written = [minio.client.get_object(Bucket=name, Key=key)["Body"].read().decode() for key in records]
    assert written and minio.secret_key not in "".join([*written, cluster.logs(), cluster.file.read_text()])


def test_a_store_that_is_down_at_the_start_means_try_again(nearjoin, tmp_path):
    with Minio(tmp_path / "minio") as minio:
        bucket, join = upload_inputs(minio)
    refusal = nearjoin.run(*join, f"{bucket}/out", "--patience", 3, env=minio.env, code=UNAVAILABLE)
    assert bucket in refusal.stderr


@pytest.mark.parametrize("workers", [0, 3], ids=["one process", "cluster"])
def test_an_outage_only_delays_the_job(nearjoin, start_cluster, tmp_path, workers):
    rng = np.random.default_rng(2)
    queries, base = (make_table(rng.normal(size=(rows, 16)).astype(np.float32)) for rows in (20_000, 30_000))
    nearjoin.run(*write_inputs(tmp_path, queries, base, "undisturbed"), "-k", K)
    with Minio(tmp_path / "minio") as minio:
        bucket, join = upload_inputs(minio, queries, base)
        where = ["--threads", 2]
        if workers:
            where = ["--cluster", start_cluster(workers, "--state", f"{bucket}/state", env=minio.env).file]
        job = nearjoin.start(*join, f"{bucket}/out", "--block-rows", 50, *where, env=minio.env)
        wait_until(lambda: any(key.endswith(".pq") for key in keys(minio, bucket, "out/data/")))
        minio.stop()
        time.sleep(8)  # Far longer than the retries inside one call.
        assert job.poll() is None, job.communicate()[1]
        minio.start()
        errors = job.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert job.returncode == 0, errors
        assert delta_rows(minio, f"{bucket}/out") == read_rows(tmp_path / "undisturbed")


@pytest.mark.parametrize("lists_everything", [False, True])
def test_a_policy_for_its_folders_is_all_that_a_job_needs(nearjoin, minio, lists_everything):
    bucket = minio.new_bucket()
    upload(minio, QUERIES, f"{bucket}/shop/orders/part.parquet")
    upload(minio, BASE, f"{bucket}/shop/secret.parquet")
    write_deltalake(f"{bucket}/shop/items", BASE, storage_options=minio.storage_options)
    arn = f"arn:aws:s3:::{bucket.removeprefix('s3://')}"
    folders = [f"shop/{name}/*" for name in ("orders", "items", "nearest", "files")]
    condition = {} if lists_everything else {"Condition": {"StringLike": {"s3:prefix": folders}}}
    actions = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"]
    env = minio.env_under(
        {"Action": ["s3:ListBucket"], "Resource": [arn], **condition},
        {"Action": actions, "Resource": [f"{arn}/{folder}" for folder in folders]},
    )
    queries, table = ["--queries", f"{bucket}/shop/orders", "-k", K], f"{bucket}/shop/nearest"
    for out in (table, table, f"{bucket}/shop/files/nearest.parquet"):
        for command in ("join", "verify"):
            nearjoin.run(command, *queries, "--base", f"{bucket}/shop/items", "--out", out, env=env)
    assert nearjoin.json("clean", "--out", table, "--retention", "0s", env=env)["files"]
    assert delta_rows(minio, table) == brute_force(QUERIES, BASE, K)
    denied = ["--base", f"{bucket}/shop/secret.parquet", "--out", table]
    assert "AccessDenied" in nearjoin.run("join", *queries, *denied, env=env, code=INPUT).stderr
