"""Inputs with two meanings."""

import pyarrow.parquet as pq
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import noise


def join_to_itself(nearjoin, folder, *options):
    tables = ["--queries", folder / "base", "--base", folder / "base"]
    return nearjoin.run("join", *tables, *options, "--out", folder / "out.parquet", code=None)


@known_issue("only 32 of the files that their folders rule out are opened")
def test_a_folder_rules_out_no_file_that_has_a_column_of_its_name(nearjoin, tmp_path, trigger):
    with setting_up():
        for hour in range(-40 if trigger else 0, 2):
            (folder := tmp_path / f"base/hour={hour}").mkdir(parents=True)
            pq.write_table(make_table(noise(1, 4), [hour]), folder / "rows")
        pq.write_table(make_table(noise(1, 4), [2], hour=[2.5]), folder / "other rows")
        run = join_to_itself(nearjoin, tmp_path, "--base-where", "hour > 2.1", "--allow-empty")
    assert "unclear which column" in run.stderr or len(pq.read_table(tmp_path / "out.parquet")) > 0
