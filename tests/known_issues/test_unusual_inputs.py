"""Inputs that are refused, although a user could mean them."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import noise


def join_to_itself(nearjoin, folder, *options):
    tables = ["--queries", folder / "base", "--base", folder / "base"]
    return nearjoin.run("join", *tables, *options, "--out", folder / "out.parquet", code=None)


@known_issue("no decimal of Arrow's holds every value of both")
def test_the_longest_decimal_is_compared_with_a_fraction(nearjoin, tmp_path, trigger):
    with setting_up():
        amounts = pa.array([Decimal(1), Decimal(2)], pa.decimal256(76 if trigger else 75, 0))
        pq.write_table(make_table(noise(2, 4), amount=amounts), tmp_path / "base")
        run = join_to_itself(nearjoin, tmp_path, "--base-where", "amount > 1.5")
    assert run.returncode == 0, run.stderr


@known_issue("a file that its folder rules out is never opened")
def test_a_folder_rules_out_no_file_that_has_a_column_of_its_name(nearjoin, tmp_path, trigger):
    with setting_up():
        for hour, column in (1, {} if trigger else {"hour": [1.0]}), (2, {"hour": [2.5]}):
            (folder := tmp_path / f"base/hour={hour}").mkdir(parents=True)
            pq.write_table(make_table(noise(1, 4), [hour], **column), folder / "rows")
        run = join_to_itself(nearjoin, tmp_path, "--base-where", "hour > 2.1", "--allow-empty")
    assert "unclear which column" in run.stderr or len(pq.read_table(tmp_path / "out.parquet")) == 2
