"""A share that is not mounted leaves an empty folder, where writes succeed. No ending may rest on those."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import defects
import pytest
from harness import UNAVAILABLE, wait_until
from oracle import read_rows

pytestmark = pytest.mark.skipif(not defects.CAN_MOUNT, reason="needs mount namespaces")

LOOKS = range(12)
"""Those of a commit, from its decision to just after its write."""


def test_a_file_is_committed_wherever_its_share_is_away(nearjoin, start_cluster, small_tables, tmp_path):
    library = defects.leaving_share(tmp_path)

    def rows(leaves):
        (share := tmp_path / f"share-{leaves}").mkdir()
        cluster = start_cluster(1, "--threads", 1, "--standbys", 0, "--serve", tmp_path.parent)
        env = library | {"SHARE": str(share), "LEAVES": str(leaves), "RETURNS": str(leaves + 3)}
        defects.restart_with(cluster, cluster.coordinators[0], env=env, launcher=defects.OWN_MOUNTS)
        nearjoin.run("join", *small_tables, "-k", 1, "--out", share / "a.parquet", "--cluster", cluster.file)
        return len(read_rows(share / "a.parquet"))

    assert {rows(leaves) for leaves in LOOKS[::3]} == {50}


def test_a_published_job_does_not_fail_if_its_share_is_away_twice(nearjoin, small_tables, tmp_path):
    library = defects.leaving_share(tmp_path)

    def is_told_truly(moments):
        (share := tmp_path / str(moments)).mkdir()
        env = library | {"SHARE": str(share), "LEAVES": f"12,{moments[0]}", "RETURNS": f"13,{moments[1]}"}
        join = ["join", *small_tables, "-k", 1, "--out", share / "out", "--threads", 1]
        job = nearjoin.run(*join, env=env, launcher=defects.OWN_MOUNTS, code=None)
        is_published = any('"add"' in entry.read_text() for entry in share.glob("out/_delta_log/*.json"))
        return (job.returncode == 0) == is_published

    moments = [(leaves, leaves + looks) for leaves in (14, 18, 22) for looks in (1, 9, 18, 29)]
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(is_told_truly, moments))


def test_a_local_job_fails_only_if_it_has_changed_no_row(nearjoin, small_tables, tmp_path):
    library = defects.leaving_share(tmp_path)

    def ending(leaves):
        share = tmp_path / f"share-{leaves}"
        join = ["join", *small_tables, "--out", share / "table", "--threads", 1]
        nearjoin.run(*join, "-k", 1)
        env = library | {"SHARE": str(share), "LEAVES": str(leaves), "RETURNS": str(leaves + 60)}
        run = nearjoin.run(*join, "-k", 2, env=env, launcher=defects.OWN_MOUNTS, code=None)
        return run.returncode == 0, len(read_rows(share / "table"))

    with ThreadPoolExecutor(len(LOOKS)) as pool:
        assert set(pool.map(ending, LOOKS)) - {(False, 50)} == {(True, 100)}


@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_job_without_a_cluster_outlasts_a_moment_without_its_share(nearjoin, small_tables, tmp_path, name):
    library = defects.leaving_share(tmp_path)

    def rows(leaves):
        (share := tmp_path / f"share-{leaves}").mkdir()
        env = library | {"SHARE": str(share), "LEAVES": str(leaves), "RETURNS": str(leaves + 5)}
        join = ["join", *small_tables, "-k", 1, "--out", share / name, "--threads", 1]
        nearjoin.run(*join, env=env, launcher=defects.OWN_MOUNTS)
        return len(read_rows(share / name))

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(rows, range(1, 60))) == {50}


MOMENTS = {
    "once": [[look] for look in range(20, 50)],
    "twice": [[look, look + 5] for look in range(24, 36)],
}


@pytest.mark.parametrize("when", MOMENTS)
def test_a_clean_up_keeps_the_result_if_its_share_is_away(nearjoin, small_tables, tmp_path, when):
    library = defects.leaving_share(tmp_path) | {"COUNTS_DELETES": "1"}
    for looks in MOMENTS[when]:
        (share := tmp_path / f"share-{looks[0]}").mkdir()
        leaves, returns = (",".join(str(look + later) for look in looks) for later in (0, 1))
        env = library | {"SHARE": str(share), "LEAVES": leaves, "RETURNS": returns}
        join = ["join", *small_tables, "-k", 1, "--out", share / "table", "--threads", 1]
        nearjoin.run(*join, env=env, launcher=defects.OWN_MOUNTS)
        assert len(read_rows(share / "table")) == 50


def test_a_job_does_not_end_on_a_bare_state_folder(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--standbys", 0)
    cluster.kill(cluster.workers[0])
    defects.unmount(cluster, cluster.coordinators[0], cluster.folder / "state")
    (cluster.folder / "state/identity").unlink()  # As if no coordinator had ever had the share.
    options = ["--cluster", cluster.file, "--min-workers", 1, "--patience", 10]
    join = nearjoin.start("join", *small_tables, "-k", 1, "--out", tmp_path / "out", *options)
    own_disk = f"/proc/{cluster.coordinators[0]['pid']}/root{cluster.folder}/state"
    wait_until(lambda: any(Path(own_disk).glob("queue/*")))
    cluster.restart(cluster.workers[0])
    said = join.communicate(timeout=120)[1]
    assert join.returncode == UNAVAILABLE, said
    assert "no worker has found the coordinator's records" in said
    assert not any(Path(own_disk).glob("jobs/*/ending.json"))


def test_what_a_draft_left_on_the_leaders_own_disk_does_not_pass_for_an_input(
    nearjoin, start_cluster, small_tables, tmp_path
):
    index = tmp_path / "share/index"
    build = ["index", "--base", small_tables[-1], "--out", index]
    nearjoin.run(*build)
    cluster = start_cluster(1, "--threads", 1, "--standbys", 1)
    leader, standby = cluster.coordinators
    cluster.kill(standby)
    defects.unmount(cluster, leader, index.parent)
    client = ["--cluster", cluster.file, "--patience", 200]

    def start_until_turned_away(job_id, *words):
        def is_turned_away_for_the_index():
            jobs = nearjoin.json("status", *client)["jobs"]
            return any(job["job_id"] == job_id and str(index) in str(job["failure"]) for job in jobs)

        process = nearjoin.start(*words, "--job-id", job_id, *client)
        wait_until(is_turned_away_for_the_index)
        return process

    refresh = start_until_turned_away("refresh", *build)
    options = ["-k", 1, "--approx", "--index", index, "--out", tmp_path / "out"]
    join = start_until_turned_away("night", "join", *small_tables, *options)
    cluster.restart(standby)
    for process in (refresh, join):
        said = process.communicate(timeout=200)[1]
        assert process.returncode == 0, said
    assert len(read_rows(tmp_path / "out")) == 50
