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
