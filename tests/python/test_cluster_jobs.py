import json
import os
import signal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin
from nearjoin._process import run


def test_tables_in_memory(cluster, tmp_path):
    result = nearjoin.join(QUERIES, make_table(BASE), cluster=cluster, scratch=tmp_path)
    assert_nearest(result)
    assert result.report["workers"] == 2
    assert list(tmp_path.iterdir()) == []


def test_a_folder_that_the_cluster_does_not_serve_is_explained(tmp_path):
    (served := tmp_path / "served").mkdir()
    started = run(["cluster", "up"], {"dir": served / "cluster", "workers": 1, "threads": 1, "serve": served})
    try:
        with pytest.raises(nearjoin.Error, match="pass a `scratch`"):
            nearjoin.join(QUERIES, BASE, cluster=started["cluster_file"], out=served / "out")
        assert_nearest(nearjoin.join(QUERIES, BASE, cluster=started["cluster_file"], scratch=served))
    finally:
        run(["cluster", "down"], {"dir": served / "cluster"})


def test_no_queries(cluster):
    assert nearjoin.join(QUERIES[:0], BASE, cluster=cluster).to_arrow().shape == (0, 4)


def test_submit_then_wait(cluster, tmp_path):
    pq.write_table(make_table(QUERIES), queries := tmp_path / "queries.parquet")
    pq.write_table(make_table(BASE), base := tmp_path / "base.parquet")
    job_id = nearjoin.submit(queries, base, k=4, out=tmp_path / "out", cluster=cluster)
    assert_nearest(nearjoin.wait(job_id, cluster), k=4)
    with pytest.raises(nearjoin.UsageError, match="too late"):
        nearjoin.cancel(job_id, cluster)


def test_a_lost_cluster_is_unavailable():
    with nearjoin.local_cluster(1, threads=1) as cluster:
        nodes = json.loads(cluster.read_text())["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["role"] == "coordinator"), signal.SIGKILL)
        with pytest.raises(nearjoin.UnavailableError):
            nearjoin.join(QUERIES, BASE, cluster=cluster, patience=0.5)


@pytest.mark.parametrize("on_cluster", [False, True])
def test_a_retry_with_tables_in_memory_is_the_same_job_only_for_the_same_rows(cluster, tmp_path, on_cluster):
    options = {"out": tmp_path / "out", "job_id": "in-memory", "cluster": cluster if on_cluster else None}
    options["exclude"] = pa.table({"query_id": [-1], "base_id": [-1]})
    first = nearjoin.join(make_table(QUERIES), BASE, **options)
    again = nearjoin.join(make_table(QUERIES), BASE.copy(), **options)
    assert (again.version, again.report["run_id"]) == (0, first.report["run_id"])
    assert_nearest(again)
    for base, k in ((BASE[::-1], 20), (BASE, 3)):
        with pytest.raises(nearjoin.UsageError, match="was used before"):
            nearjoin.join(make_table(QUERIES), base, k, **options)
