"""Under `-k all`, a query's matches should not have to fit in memory."""

import sys

import numpy as np
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import PRINT_PEAK, noise, texts


@known_issue("the matches of one query are never split")
def test_the_matches_of_one_query_keep_to_the_memory(nearjoin, tmp_path, trigger):
    with setting_up():
        rows = 600_000
        base = make_table(1 + noise(rows, 2) / 100, texts(np.full(rows, 100)))
        join = write_inputs(
            tmp_path, make_table([[1.0, 1.0 if trigger else -1.0]]), base, row_group_size=50_000
        )
        join += ["-k", "all", "--min-score", 0.9, "--threads", 1, "--scratch-size", "300M"]
        run = nearjoin.run(*join, "--memory", "128M", "--quiet", launcher=[sys.executable, "-c", PRINT_PEAK])
    assert int(run.stdout.split()[-1]) <= 128
