"""A job that waits for workers should come to no harm, and do none."""

from open_bugs import known_issue, setting_up, submit


@known_issue("any queued job counts as one that may keep the files of old versions")
def test_clean_frees_an_old_version_beside_a_queued_job(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    out, state = tmp_path / "out", tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        join = ["join", *small_tables, "--out", out]
        nearjoin.run(*join, "--cluster", cluster.file)
        old = set(out.rglob("*.pq"))
        assert old
        for _ in range(2):
            nearjoin.run(*join, "--cluster", cluster.file)
        if trigger:
            submit(cluster, *join, "--min-workers", 2)
        nearjoin.run("clean", "--out", out, "--state", state, "--retention", "0s", "--delete")
    assert not old & set(out.rglob("*.pq"))
