"""Keys that are limited to one folder may not list a log above it."""

from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT
from limited_keys import ROWS, SPARK_NAME, join_under_keys_for, write_as_spark
from minio import REGION, Minio
from oracle import brute_force, make_table, read_rows
from pyiceberg.catalog.sql import SqlCatalog


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.mark.parametrize("folder", ["shop=1", "shop=1/day=2", "shop=*"])
def test_a_partition_that_deltalake_wrote_is_refused(nearjoin, minio, tmp_path, folder):
    bucket = minio.new_bucket()
    write_deltalake(
        f"{bucket}/items", ROWS, partition_by=["shop", "day"], storage_options=minio.storage_options
    )
    run = join_under_keys_for(nearjoin, minio, f"{bucket}/items/{folder}", tmp_path, code=INPUT)
    assert f"Delta table {bucket}/items," in run.stderr


@pytest.mark.parametrize("name", ["part-*", "part-*.parquet", "{}"])
def test_files_of_a_table_without_partitions_are_refused(nearjoin, minio, tmp_path, name):
    table = f"{minio.new_bucket()}/items"
    write_deltalake(table, ROWS, storage_options=minio.storage_options)
    [file] = DeltaTable(table, storage_options=minio.storage_options).file_uris()
    url = f"{table}/{name.format(file.rpartition('/')[2])}"
    assert f"Delta table {table}," in join_under_keys_for(nearjoin, minio, url, tmp_path, code=INPUT).stderr


def test_such_a_file_is_refused_after_a_plain_one_in_its_folder(nearjoin, minio, tmp_path):
    table = f"{minio.new_bucket().removeprefix('s3://')}/items"
    write_deltalake(f"s3://{table}", ROWS, storage_options=minio.storage_options)
    [file] = DeltaTable(f"s3://{table}", storage_options=minio.storage_options).file_uris()
    pq.write_table(ROWS, f"{table}/part-plain", filesystem=minio.filesystem)
    env = minio.env_under({"Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{table}/part-*"})
    plain = f"s3://{table}/part-plain"
    command = ["join", "--queries", plain, "--base", plain, "--out", tmp_path / "out"]
    nearjoin.run(*command, env=env)
    assert "Delta table" in nearjoin.run(*command, "--base", file, env=env, code=INPUT).stderr


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize(("folder", "path"), [("", "part-*"), ("", "{}"), ("Xy/", "Xy"), ("Xy/", "X*")])
def test_other_files_are_refused_only_below_a_log(nearjoin, minio, tmp_path, folder, path, has_log):
    table = write_as_spark(minio, SPARK_NAME, has_log).rpartition("/")[0]
    name = SPARK_NAME.replace(".c000", "-c000")
    pq.write_table(ROWS, f"{table.removeprefix('s3://')}/{folder}{name}", filesystem=minio.filesystem)
    url = f"{table}/{path.format(name)}"
    if has_log:
        run = join_under_keys_for(nearjoin, minio, url, tmp_path, reads_all=True, code=INPUT)
        assert f"Delta table {table}," in run.stderr
        return
    for reads_all in False, True:
        join_under_keys_for(nearjoin, minio, url, tmp_path, reads_all)
        assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)


def test_a_folder_with_a_copy_of_deltalakes_file_is_joined(nearjoin, minio, tmp_path):
    write_deltalake(tmp_path / "table", ROWS)
    [file] = (tmp_path / "table").glob("*.parquet")
    folder = f"{minio.new_bucket()}/items"
    with minio.filesystem.open_output_stream(f"{folder.removeprefix('s3://')}/{file.name}") as copy:
        copy.write(file.read_bytes())
    for url in folder, f"{folder}/*.parquet":
        join_under_keys_for(nearjoin, minio, url, tmp_path)
        assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)


def test_any_partition_is_refused_if_its_log_may_be_read(nearjoin, minio, tmp_path):
    partition = write_as_spark(minio, SPARK_NAME, has_log=True)
    run = join_under_keys_for(nearjoin, minio, partition, tmp_path, reads_all=True, code=INPUT)
    assert "Delta table" in run.stderr


def test_a_lone_file_of_spark_means_its_rows_if_the_keys_cannot_see_the_log(nearjoin, minio, tmp_path):
    """It has the name and the bytes that it would have in a plain folder."""
    join_under_keys_for(nearjoin, minio, write_as_spark(minio, SPARK_NAME, has_log=True), tmp_path)
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)


def test_a_log_counts_if_only_its_name_is_seen(nearjoin, minio, tmp_path):
    partitions = write_as_spark(minio, SPARK_NAME, has_log=True) + "*"
    assert "Delta table" in join_under_keys_for(nearjoin, minio, partitions, tmp_path, code=INPUT).stderr


def put_files(minio, names):
    """Returns the URL of their table. Each file has a row of its own."""
    table = f"{minio.new_bucket().removeprefix('s3://')}/items"
    for number, name in enumerate(names):
        pq.write_table(make_table([(1.0,)], [number]), f"{table}/{name}", filesystem=minio.filesystem)
    return f"s3://{table}"


def uuid(number):
    return UUID(int=number)


@pytest.mark.parametrize(
    ("writer", "folder", "names"),
    [
        ("Iceberg", "data/shop=1", [f"00000-0-{uuid(1)}.parquet"]),
        ("Hudi", "shop=1", [f"{uuid(1)}-0_0-21-34_20270101120000123.parquet"]),
        ("Paimon", "shop=1/bucket-0", [f"data-{uuid(1)}-0.parquet"]),
    ],
)
def test_names_tell_a_table_only_if_its_metadata_is_denied(nearjoin, minio, tmp_path, writer, folder, names):
    table = put_files(minio, [f"{folder}/{name}" for name in names])
    run = join_under_keys_for(nearjoin, minio, f"{table}/{folder}", tmp_path, code=INPUT)
    assert f"{writer} table {table}," in run.stderr
    for url in table, f"{table}/*":
        join_under_keys_for(nearjoin, minio, url, tmp_path)
        assert len(read_rows(tmp_path / "out")) == len(names) ** 2


@pytest.mark.parametrize("files_per_write", [1, 2])
@pytest.mark.parametrize("ending", [".c000.snappy.parquet", "-c000.snappy.parquet"])
def test_plain_files_of_several_spark_jobs_are_joined(nearjoin, minio, tmp_path, files_per_write, ending):
    names = [f"shop=1/part-0000{task}-{uuid(task // files_per_write)}{ending}" for task in range(3)]
    join_under_keys_for(nearjoin, minio, f"{put_files(minio, names)}/shop=1", tmp_path)
    assert len(read_rows(tmp_path / "out")) == 9


def test_a_file_of_deltalake_tells_its_table_behind_files_of_spark(nearjoin, minio, tmp_path):
    table = put_files(minio, [f"shop=1/part-0000{task}-{uuid(0)}-c000.parquet" for task in range(2)])
    write_deltalake(table, ROWS, partition_by=["shop"], storage_options=minio.storage_options)
    run = join_under_keys_for(nearjoin, minio, f"{table}/shop=1", tmp_path, code=INPUT)
    assert f"Delta table {table}," in run.stderr


def test_pyicebergs_files_are_refused_whether_or_not_the_keys_see_its_metadata(nearjoin, minio, tmp_path):
    access = {"s3.endpoint": minio.endpoint, "s3.region": REGION}
    access |= {"s3.access-key-id": minio.access_key, "s3.secret-access-key": minio.secret_key}
    catalog = SqlCatalog("c", uri=f"sqlite:///{tmp_path}/catalog", warehouse=minio.new_bucket(), **access)
    catalog.create_namespace("n")
    rows = pa.table({"id": [1, 2], "vector": [[1.0, 0.0], [0.0, 1.0]]})
    table = catalog.create_table("n.items", rows.schema)
    table.append(rows)
    table.delete()
    data = f"{table.location()}/data"
    assert "Iceberg table" in join_under_keys_for(nearjoin, minio, data, tmp_path, code=INPUT).stderr
    join = ["join", "--queries", data, "--base", data, "--out", tmp_path / "out"]
    assert "Iceberg table" in nearjoin.run(*join, env=minio.env, code=INPUT).stderr


@pytest.mark.parametrize("path", ["", "/*"])
def test_hudis_partition_is_told_by_its_own_mark(nearjoin, minio, tmp_path, path):
    partition = write_as_spark(minio, "rows.parquet", has_log=False)
    minio.filesystem.open_output_stream(
        f"{partition.removeprefix('s3://')}/.hoodie_partition_metadata"
    ).close()
    assert "Hudi" in join_under_keys_for(nearjoin, minio, partition + path, tmp_path, code=INPUT).stderr


@pytest.mark.parametrize("reads_all", [False, True])
@pytest.mark.parametrize("name", [SPARK_NAME, SPARK_NAME.replace(".c000", "-c000")])
def test_a_partition_of_plain_files_is_joined(nearjoin, minio, tmp_path, name, reads_all):
    partition = write_as_spark(minio, name, has_log=False)
    join_under_keys_for(nearjoin, minio, partition, tmp_path, reads_all=reads_all)
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)


def test_a_glob_of_plain_partitions_is_joined(nearjoin, minio, tmp_path):
    join_under_keys_for(nearjoin, minio, write_as_spark(minio, SPARK_NAME, has_log=False) + "*", tmp_path)
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)


def test_a_partition_that_a_filter_rules_out_may_be_denied(nearjoin, minio, tmp_path):
    bucket = minio.new_bucket().removeprefix("s3://")
    for region in "ab":
        pq.write_table(ROWS, f"{bucket}/items/region={region}/rows", filesystem=minio.filesystem)
    env = minio.env_under(
        {"Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{bucket}/items/region=a/*"},
        {"Action": "s3:ListBucket", "Resource": f"arn:aws:s3:::{bucket}"},
    )
    tables = ["--queries", f"s3://{bucket}/items/region=a", "--base", f"s3://{bucket}/items"]
    nearjoin.run("join", *tables, "--base-where", "region = 'a'", "--out", tmp_path / "out", env=env)
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 1)
