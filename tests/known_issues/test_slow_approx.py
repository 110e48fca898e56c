"""Approximate joins that do far more work than they need."""

import sys

import numpy as np
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import PRINT_BYTES_READ


def join_of_clusters(folder, queries):
    random = np.random.default_rng(0)
    centres = random.normal(size=(100, 64))
    tables = (random.normal(centres[random.integers(100, size=rows)], 0.3) for rows in (queries, 20_000))
    return write_inputs(folder, *(make_table(rows.astype(np.float32)) for rows in tables))


@known_issue("the join turns exact only after its sample, and its stripes are prepared for probing")
def test_rare_matches_take_no_more_pairs_than_an_exact_join(nearjoin, tmp_path, trigger):
    """No report counts the dims that pruning saves, so this shows only the smaller part of the loss."""
    with setting_up():
        join = [*join_of_clusters(tmp_path, 3000), "-k", 20, "--min-score", 0.96 if trigger else 0.5]
        exact, approx = nearjoin.json(*join), nearjoin.json(*join, "--approx", "--lists", 100)
    assert approx["pairs"] <= exact["pairs"]


@known_issue("a list of under 16 rows has no codes, so each query fetches its rows from scratch")
def test_short_lists_are_not_read_again_for_each_query(nearjoin, tmp_path, trigger):
    def bytes_read(lists):
        options = [
            "--approx",
            "--lists",
            lists,
            "--nprobe",
            lists // 20,
            "--force-scratch",
            "--memory",
            "200M",
        ]
        run = nearjoin.run(*join, *options, launcher=[sys.executable, "-c", PRINT_BYTES_READ])
        return int(run.stdout.split()[-1])

    with setting_up():
        join = [*join_of_clusters(tmp_path, 200), "-k", 3, "--threads", 2]
        long, short = bytes_read(100), bytes_read(4000 if trigger else 200)
    assert short <= 3 * long
