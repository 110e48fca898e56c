"""Queries that travel as sketches lose no row, whatever the join's options."""

import random

import conditions
import numpy as np
import pytest
from oracle import brute_force, read_rows, write_inputs

STRIPES = 100


@pytest.mark.parametrize("metric", ["cosine", "dot", "l2"])
def test_rows_that_a_sketch_cannot_tell_apart(nearjoin, cluster, tmp_path, metric):
    """Each query has a few near rows, which differ by far less than its sketch's error."""
    rng, draws = random.Random(metric), np.random.default_rng(1)
    centres = draws.standard_normal((300, 24))
    queries = conditions.table(rng, centres[:4] + draws.normal(0, 0.05, (4, 24)))
    near = draws.permutation(np.repeat(centres, 6, axis=0))
    base = conditions.table(rng, near + draws.normal(0, 1e-5, near.shape))
    join = [*write_inputs(tmp_path, queries, base), "--metric", metric, "-k", 2, "--cluster", cluster.file]
    layout = ["--stripes", STRIPES, "--stripe-by", "chunks", "--copies", 1]
    options = [([], {}), (["--distinct-on", "word"], {"distinct_on": ["word"]})]
    options += [(["--differ-on", "word", "--exclude-self"], {"differ_on": ["word"], "exclude_self": True})]
    options += [(["--where", text], {"where": where}) for text, where in map(conditions.condition, [rng] * 6)]
    second_visits = 0
    for words, meaning in options:
        second_visits += nearjoin.json(*join, *layout, *words)["tiles"] - STRIPES
        assert read_rows(tmp_path / "out") == brute_force(queries, base, 2, metric, **meaning), words
    assert second_visits > 0
