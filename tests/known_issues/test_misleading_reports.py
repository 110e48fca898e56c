"""The result is right, but what is said about it misleads."""

import numpy as np
from harness import BINARY, INPUT
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise

from nearjoin import dedup, join


@known_issue("a failed job's report keeps the workers that met its error", strict=False)
def test_no_worker_sits_out_for_a_bad_input(nearjoin, start_cluster, tmp_path, trigger):
    with setting_up():
        cluster = start_cluster(2, "--threads", 1, "--memory", "500M")
        queries = make_table(noise(100, 8), np.arange(100) % (99 if trigger else 100))
        command = [*write_inputs(tmp_path, queries, make_table(noise(100, 8))), "--min-workers", 2]
        nearjoin.run(*command, "--cluster", cluster.file, code=INPUT if trigger else 0)
        workers = cluster.status()["workers"]
    assert not any(worker["sits_out"] for worker in workers), workers


@known_issue("a deduplication keeps one link for each row, and `groups` follows only those")
def test_the_groups_of_a_deduplication_are_whole_or_come_with_a_warning(monkeypatch, caplog, trigger):
    monkeypatch.setenv("NEARJOIN_BIN", str(BINARY))
    points, near = make_table([[0.0], [2.0], [1.0]]), {"metric": "l2", "max_distance": 1}
    result = dedup(points, **near) if trigger else join(points, points, k="all", **near)
    assert result.groups()["group"].to_pylist() == [0, 0, 0] or "split" in caplog.text
