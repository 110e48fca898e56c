"""Joins under `-k all` whose matches outgrow a worker's memory."""

import json

import numpy as np
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs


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
