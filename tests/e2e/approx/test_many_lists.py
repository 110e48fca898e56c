"""So many lists that they are trained in branches."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from oracle import make_table, read_rows, write_inputs
from vectors import clustered, recalls

K, LISTS = 5, 4200
QUERIES, BASE = clustered(3000, 0.2, seed=1)[0], clustered(60_000, 0.2, seed=2)[0]


def activities(report):
    return {phase["activity"] for phase in report["timeline"]}


@pytest.mark.parametrize("lists", [LISTS, 9000], ids=["all weighed", "by zones"])
def test_any_fleet_finds_the_same_rows_at_the_recall(nearjoin, cluster, tmp_path, lists):
    # A third of the base is one row, which makes one branch far heavier than the rest.
    base = np.where(np.arange(len(BASE))[:, None] % 3 == 0, BASE[0], BASE)
    join = [*write_inputs(tmp_path, make_table(QUERIES), make_table(base), row_group_size=5000), "-k", K]
    report = nearjoin.json(*join, "--approx", "--lists", lists, "--threads", 3)
    assert "linking the regions" in activities(report)
    assert report["method"] == "approx"
    assert report["recall"]["lists"] > 0.92 * lists
    assert recalls(tmp_path / "out", QUERIES, base, K).mean() > 0.94
    alone = read_rows(tmp_path / "out")
    nearjoin.run(*join, "--approx", "--lists", lists, "--cluster", cluster.file)
    assert read_rows(tmp_path / "out") == alone


def test_an_index_keeps_its_lists_until_the_base_drifts(nearjoin, tmp_path):
    join = write_inputs(tmp_path, make_table(QUERIES), make_table(BASE), row_group_size=5000)
    index = tmp_path / "index"

    def centroids_for(base):
        pq.write_table(make_table(base), tmp_path / "base.parquet")
        report = nearjoin.json("index", "--base", tmp_path / "base.parquet", "--out", index, "--lists", LISTS)
        assert "linking the regions" in activities(report)
        return pq.read_table(index / "_data" / report["job_id"] / "_centroids.parquet")

    first = centroids_for(BASE)
    assert LISTS * 0.8 < len(first) <= LISTS
    changed = np.concatenate([BASE[500:], QUERIES[:500]])
    assert centroids_for(changed).equals(first)
    nearjoin.run(*join, "-k", K, "--approx", "--index", index)
    assert recalls(tmp_path / "out", QUERIES, changed, K).mean() > 0.94
    assert not centroids_for(clustered(len(BASE), 0.2, seed=3, world=1)[0]).equals(first)
