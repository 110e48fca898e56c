"""Without scratch, a job that fits in memory still runs, and one that needs some is refused."""

import pytest
from harness import USAGE


def assert_runs_only_in_memory(nearjoin, *join):
    assert nearjoin.json("join", *join)["queries"] == 50
    assert "of scratch" in nearjoin.run("join", *join, "--force-scratch", code=USAGE).stderr


def test_a_size_of_zero_turns_it_off(nearjoin, small_tables, tmp_path):
    assert_runs_only_in_memory(nearjoin, *small_tables, "--out", tmp_path / "out", "--scratch-size", 0)


@pytest.mark.parametrize("folder", ["/dev/shm", "missing"])
def test_a_cluster_starts_where_the_default_folder_has_no_room(
    nearjoin, start_cluster, small_tables, tmp_path, folder
):
    cluster = start_cluster(1, "--threads", 1, env={"TMPDIR": str(tmp_path / folder)})
    assert_runs_only_in_memory(nearjoin, *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)


def test_a_job_cannot_choose_a_clusters_scratch(nearjoin, start_cluster, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", start_cluster(1).file]
    assert "have no effect" in nearjoin.run(*join, "--scratch", tmp_path).stderr
