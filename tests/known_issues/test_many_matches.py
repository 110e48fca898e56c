"""Joins under `-k all` whose matches outgrow a worker's memory."""

import numpy as np
import pytest
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs


@known_issue("a streamed base cannot split a crowded block")
@pytest.mark.parametrize("layout", [["--stream", "base"]], ids=["streamed"])
def test_every_match_is_given_whatever_the_layout(nearjoin, tmp_path, layout, trigger):
    with setting_up():
        random = np.random.default_rng(0)
        tables = (make_table(random.standard_normal((rows, 8), dtype="f4")) for rows in (1000, 8000))
        join = [*write_inputs(tmp_path, *tables), "-k", "all", "--min-score", 0 if trigger else 0.95]
        join += ["--where", "base.id >= 0"]  # Under a condition the planner does not count matches.
        rows = nearjoin.json(*join)["result_rows"]
    assert nearjoin.json(*join, "--memory", "200M", "--threads", 2, *layout)["result_rows"] == rows
