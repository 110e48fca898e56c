"""Inputs that are refused, although a user could mean them."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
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


@known_issue("the types alone decide whether a column can hold later values")
def test_a_partition_of_integers_follows_one_of_doubles(nearjoin, tmp_path, trigger):
    def night(day, price):
        join = write_inputs(tmp_path, make_table(noise(1, 4), price=[price]), make_table(noise(3, 4)))
        nearjoin.run(*join, "--query-columns", "price", "--partition", f"day={day}")

    with setting_up():
        night(1, 20.0)
    night(2, 30 if trigger else 30.0)


@known_issue("a column of only nulls has no type, and so is no column of vectors")
def test_a_file_without_any_vector_can_be_skipped(nearjoin, tmp_path, trigger):
    with setting_up():
        (tmp_path / "base").mkdir()
        pq.write_table(make_table(noise(2, 4)), tmp_path / "base/a")
        nothing = pa.nulls(1, pa.null() if trigger else pa.list_(pa.float32()))
        pq.write_table(pa.table({"id": [9], "vector": nothing}), tmp_path / "base/b")
        run = join_to_itself(nearjoin, tmp_path, "--invalid", "skip")
    assert run.returncode == 0, run.stderr
