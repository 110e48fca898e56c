"""The first job to give a column its type copies other partitions' files."""

import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import PRINT_PEAK


def peak_after_a_night_of_nulls(nearjoin, folder, text_bytes, compacts):
    def night(day, **columns):
        pq.write_table(make_table(np.eye(2), **columns), file := folder / f"{day}.parquet")
        tables = ["--queries", file, "--base", file, "--query-columns", "text,value"]
        return ["join", *tables, "-k", 1, "--out", folder / "out", "--partition", f"day={day}"]

    with setting_up():
        text = np.random.default_rng(0).bytes(text_bytes // 2).hex()
        nearjoin.run(*night(1, text=["", text], value=pa.nulls(2)))
        if compacts:
            DeltaTable(folder / "out").optimize.z_order(["query_id"])
        typed = night(2, text=["", ""], value=[1, 2])
        run = nearjoin.run(
            *typed, "--memory", "200M", "--threads", 1, launcher=[sys.executable, "-c", PRINT_PEAK]
        )
    return int(run.stdout.split()[-1])


@known_issue("copies that Delta's readers do not need are left out if they cost too much")
def test_the_files_of_all_nights_have_the_column(nearjoin, tmp_path, trigger):
    peak_after_a_night_of_nulls(nearjoin, tmp_path, 20 << 20 if trigger else 10, compacts=False)
    with setting_up():
        files = nearjoin.json("files", tmp_path / "out")["files"]
    assert all("query_value" in pq.read_schema(file).names for file in files)


@known_issue("a copy that Delta's readers need is made whatever it takes")
def test_a_copy_of_another_tools_file_keeps_to_the_memory(nearjoin, tmp_path, trigger):
    assert peak_after_a_night_of_nulls(nearjoin, tmp_path, 40 << 20 if trigger else 10, compacts=True) <= 200
