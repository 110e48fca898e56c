"""Ordinary inputs and settings that are refused or misread."""

import json

import duckdb
import pyarrow.parquet as pq
import pytest
from minio import REGION, Minio
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise
from s3_front import s3_front


@known_issue("the filter decodes the whole struct, and Arrow cannot read a null array of DuckDB's")
def test_a_filter_may_test_a_struct_with_an_array_for_null(nearjoin, tmp_path, trigger):
    with setting_up():
        join = write_inputs(tmp_path, make_table(noise(3, 2)), make_table(noise(1, 2)))
        features = f"{{'embedding': [1, id]::FLOAT[{2 if trigger else ''}], 'model': 1}}"
        rows = f"SELECT id, {features} AS features FROM range(5) AS ids(id) UNION ALL SELECT 5, NULL"
        duckdb.connect().sql(rows).write_parquet(str(tmp_path / "base.parquet"))
        join += ["--base-vector-column", "features.embedding", "--base-where", "features IS NOT NULL"]
        ended = nearjoin.run(*join, "--json", code=None)
    assert json.loads(ended.stdout).get("result_rows") == 3 * 5, ended.stderr


@known_issue("an index knows its columns only by the names that its build was given")
@pytest.mark.parametrize("use", [["--base-columns", "shop.kind"], ["--base-where", "shop.kind = 1"]])
def test_an_index_serves_the_fields_of_a_struct_that_it_carries(nearjoin, tmp_path, trigger, use):
    with setting_up():
        base = make_table(noise(300, 8), shop=[{"kind": row % 2, "town": "Bern"} for row in range(300)])
        join = write_inputs(tmp_path, make_table(noise(3, 8, seed=1)), base)
        index = ["index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index"]
        nearjoin.run(*index, "--base-columns", "shop" if trigger else "shop.kind")
        ended = nearjoin.run(*join, "--index", tmp_path / "index", *use, code=None)
    assert ended.returncode == 0, ended.stderr


@known_issue("a value ends at a comment's sign or with its line, where the AWS tools read on")
@pytest.mark.parametrize("command", ['sh -c "true ; cat {0}"', 'cat "{0} #2"', "cat\n  {0}"])
def test_a_credential_process_is_read_whole(nearjoin, small_tables, tmp_path, trigger, command):
    with setting_up(), Minio(tmp_path / "minio") as minio:
        names = {"AccessKeyId": "AWS_ACCESS_KEY_ID", "SecretAccessKey": "AWS_SECRET_ACCESS_KEY"}
        keys = {"Version": 1} | {name: minio.env[variable] for name, variable in names.items()}
        for file in ("keys", "keys #2"):
            (tmp_path / file).write_text(json.dumps(keys))
        process = (command if trigger else "cat {0}").format(tmp_path / "keys")
        (tmp_path / "config").write_text(f"[default]\ncredential_process = {process}\n")
        env = minio.env | dict.fromkeys(names.values(), "") | {"AWS_CONFIG_FILE": str(tmp_path / "config")}
        join = [
            "join",
            *small_tables,
            "--out",
            f"{minio.new_bucket()}/out",
            "--patience",
            1 if trigger else 60,
        ]
        ended = nearjoin.run(*join, env=env, code=None)
    assert ended.returncode == 0, ended.stderr


@known_issue("the SDK reads AWS_DEFAULT_REGION first")
def test_aws_region_outranks_the_default_region(nearjoin, small_tables, tmp_path, trigger):
    regions = []

    def note_region(exchange):
        regions.append(exchange.headers["Authorization"].split("/")[2])
        exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, note_region) as env:
        env |= {"AWS_DEFAULT_REGION": "eu-north-1" if trigger else REGION}
        nearjoin.run("join", *small_tables, "--out", f"{minio.new_bucket()}/out", env=env)
    assert regions[0] == REGION


@known_issue("a file is opened though its folder rules it out")
def test_a_failing_file_of_another_partition_holds_no_job_up(nearjoin, small_tables, tmp_path, trigger):
    def fail_monday(exchange):
        if trigger and "monday/" in exchange.path:
            return exchange.refuse(500, "InternalError")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, fail_monday) as env:
        bucket = minio.new_bucket()
        pq.write_table(make_table(noise(10, 8)), file := tmp_path / "0.parquet")
        for day in ("monday", "tuesday"):
            minio.client.upload_file(file, bucket.removeprefix("s3://"), f"base/day={day}/0.parquet")
        join = ["join", *small_tables[:2], "--base", f"{bucket}/base", "--base-where", "day = 'tuesday'"]
        join += ["--out", tmp_path / "out", "--patience", 2 if trigger else 60]
        ended = nearjoin.run(*join, env=env, code=None)
    assert ended.returncode == 0, ended.stderr
