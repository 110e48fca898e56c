"""Builds of one generation share a job's work, so an answer may change only together with the generation."""

import json

import numpy as np
import pytest
from oracle import make_table, read_table, write_inputs

JOINS = {
    "exact": (32, []),
    "l2": (32, ["--metric", "l2"]),
    "nprobe": (32, ["--approx", "--lists", 40, "--nprobe", 2]),
    "recall": (32, ["--approx", "--recall", 0.8]),
    "long vectors": (192, ["--approx", "--recall", 0.8, "--lists", 20]),
}
DIGESTS = {
    6: {
        "exact": "2da6159c5475d058",
        "l2": "6fce00a10360367a",
        "long vectors": "111d860e158963c4",
        "nprobe": "86b9d3c82d319bc6",
        "recall": "5ec69e2106f2f421",
    },
}
DIGESTS[7] = DIGESTS[6]
DIGESTS[8] = DIGESTS[7] | {"long vectors": "070c08bb004047ab"}
DIGESTS[9] = DIGESTS[8] | {"long vectors": "f86a664e9ca4654c"}
DIGESTS[10] = DIGESTS[9]


def run_join(nearjoin, folder, name):
    """Returns its queries and its base."""
    dims, options = JOINS[name]
    # Integers and NumPy's frozen generator give the same rows everywhere.
    draw = np.random.RandomState(1).randint
    rows = (draw(-9, 10, (30_000, 6)) @ draw(-9, 10, (6, dims)) + draw(-40, 41, (30_000, dims))).astype("f4")
    tables = rows[20_000:], rows[:20_000]
    nearjoin.run(*write_inputs(folder, *map(make_table, tables)), "-k", 3, *options)
    return tables


@pytest.mark.parametrize("name", JOINS)
def test_an_answer_changes_only_with_the_generation(nearjoin, tmp_path, name):
    run_join(nearjoin, tmp_path, name)
    (plan,) = (tmp_path / "out").rglob("plan.json")
    generation = json.loads(plan.read_text())["format_version"]
    assert nearjoin.json("digest", tmp_path / "out")["digest"] == DIGESTS[generation].get(name)


@pytest.mark.parametrize("name", ["recall", "long vectors"])
def test_a_pinned_answer_has_the_recall_that_it_asked_for(nearjoin, tmp_path, name):
    queries, base = run_join(nearjoin, tmp_path, name)
    base = base / np.linalg.norm(base, axis=1, keepdims=True)
    exact = np.concatenate([np.argpartition(part @ base.T, -3)[:, -3:] for part in np.split(queries, 20)])
    found = read_table(tmp_path / "out")
    hits = exact[found["query_id"].to_numpy()] == found["base_id"].to_numpy()[:, None]
    assert hits.sum() / exact.size >= 0.8
