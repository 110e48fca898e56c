"""Jobs whose time grows with the square of a size. No report counts that work, so these compare CPU time."""

import resource

import numpy as np
import pyarrow.parquet as pq
import pytest
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise

MACHINE = ["--threads", 1, "--memory", "512M", "--scratch-size", 0]
SLACK = 4


def cpu_seconds(nearjoin, *command):
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    nearjoin.run(*command)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


@known_issue("rows that all but tie, and are not equal, cost a float64 score for each pair", strict=False)
@pytest.mark.parametrize("spread", ["last bits", "multiples"])
def test_near_copies_are_deduplicated_as_quickly_as_other_rows(nearjoin, tmp_path, trigger, spread):
    def seconds_of(name, vectors):
        pq.write_table(make_table(vectors), tmp_path / name)
        dedup = ["dedup", "--table", tmp_path / name, "--min-score", 0.99, "--out", tmp_path / f"out-{name}"]
        return cpu_seconds(nearjoin, *dedup, *MACHINE)

    with setting_up():
        unrelated = noise(10_000, 384)
        factors = 1 + unrelated / 10**7 if spread == "last bits" else 1 + np.abs(unrelated[:, :1])
        usual = seconds_of("unrelated.parquet", unrelated)
        seconds = seconds_of("copies.parquet", unrelated[0] * (factors if trigger else np.ones_like(factors)))
    assert seconds <= SLACK * usual


@known_issue("each column of each read converts the file's whole schema")
def test_many_carried_columns_cost_only_their_bytes(nearjoin, tmp_path, trigger):
    def seconds_with(count):
        rows = 3_000_000 // count
        columns = {f"feature{number}": np.arange(rows, dtype="i4") for number in range(count)}
        tables = make_table(noise(100, 8, seed=1)), make_table(noise(rows, 8), **columns)
        join = write_inputs(tmp_path, *tables, out=f"{count}.parquet", row_group_size=rows)
        return cpu_seconds(nearjoin, *join, "-k", 1, "--base-columns", ",".join(columns), *MACHINE)

    with setting_up():
        usual, seconds = seconds_with(50), seconds_with(1000 if trigger else 100)
    assert seconds <= SLACK * usual


@known_issue("its time grows with the square of one query's matches", strict=False)
def test_verify_costs_only_the_matches_under_distinct_on(nearjoin, tmp_path, trigger):
    def seconds_with(queries):
        rows = 40_000 // queries
        base = make_table(1 + noise(rows, 4) / 100, shop=np.arange(rows))
        _, *job = write_inputs(tmp_path, make_table(np.ones((queries, 4))), base, f"out-{queries}", rows)
        job += ["-k", "all", "--min-score", 0.9, "--distinct-on", "shop"]
        nearjoin.run("join", *job, *MACHINE)
        return cpu_seconds(nearjoin, "verify", *job, "--threads", 1)

    with setting_up():
        usual, seconds = seconds_with(40), seconds_with(1 if trigger else 50)
    assert seconds <= SLACK * usual
