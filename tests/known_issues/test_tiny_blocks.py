"""Joins in passes, whose few heavy queries make all blocks tiny."""

import json
import sys

import numpy as np
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import PRINT_PEAK, noise


@known_issue("in passes, a few queries with many matches shrink all blocks, whose records then do not fit")
def test_a_few_queries_with_many_matches_fit_in_passes(nearjoin, tmp_path, trigger):
    with setting_up():
        random = np.random.default_rng(0)
        centre = random.standard_normal(128, dtype="f4")
        queries, base = random.standard_normal((2, 80_000, 128), dtype="f4")
        matches = 2000 if trigger else 2
        queries[-100:], base[-matches:] = centre + queries[-100:] / 100, centre + base[-matches:] / 100
        join = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=5000)
        join += ["-k", "all", "--min-score", 0.9]
        machine = ["--threads", 1, "--memory", "128M", "--scratch-size", "100M"]
        ended = nearjoin.run(*join, *machine, "--json", code=None)
        assert ended.returncode == 0 or "alone has" in ended.stderr
    assert ended.returncode == 0, ended.stderr
    assert json.loads(ended.stdout)["result_rows"] == 100 * matches


@known_issue("a plan counts too little for the receipts and parts that each block leaves in each pass")
def test_the_records_of_tiny_blocks_in_many_passes_keep_to_the_memory(nearjoin, tmp_path, trigger):
    """A few queries with very many excluded pairs make a job's blocks that small."""
    with setting_up():
        join = write_inputs(tmp_path, make_table(noise(1000, 4, seed=1)), make_table(noise(4000, 4)))
        join += ["-k", 2, "--passes", 90, "--block-rows", 1 if trigger else 500]
        machine = ["--threads", 1, "--memory", "128M", "--scratch-size", 0]
        run = nearjoin.run(*join, *machine, "--quiet", launcher=[sys.executable, "-c", PRINT_PEAK])
    assert int(run.stdout.split()[-1]) <= 128
