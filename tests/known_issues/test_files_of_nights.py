"""Nights that carry the same columns should have files of one schema."""

from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise
from pyarrow.parquet import read_schema


@known_issue("a column of only nulls is left out of the files, and DuckDB then needs union_by_name")
def test_a_first_night_of_nulls(nearjoin, tmp_path, trigger):
    with setting_up():
        for day, note in enumerate([None if trigger else "early", "late"]):
            join = write_inputs(tmp_path, make_table(noise(1, 4), note=[note]), make_table(noise(3, 4)))
            nearjoin.run(*join, "--query-columns", "note", "--partition", f"day={day}")
        one, other = map(read_schema, nearjoin.json("files", tmp_path / "out")["files"])
    assert one == other
