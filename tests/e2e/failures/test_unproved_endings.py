"""A job whose ending is unknown stays as it is, and no command waits for it without end."""

import shutil
import subprocess

import defects
import pytest
from harness import UNAVAILABLE, wait_until
from oracle import read_rows
from test_bad_nodes import needs_mounts
from test_stranded_jobs import NIGHT, ask, assert_unknown, status_of, submit

SMALL = ["--threads", 1, "--memory", "1G"]
LEFTOVERS = ["a/_data/run/_lost_its_marker", "a/data/run/part-0.pq", ".b.parquet.nearjoin/runs/run/part-0.pq"]


def test_status_queues_no_job_again(start_cluster, small_tables, tmp_path):
    state, out = tmp_path / "state", tmp_path / "out"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
    shutil.rmtree(out)
    defects.restart_with(cluster, cluster.coordinators[0])
    assert_unknown(cluster)

    assert status_of(cluster)["ending_is_unknown"]
    assert not any(state.glob("queue/*"))
    ask(cluster, "wait", "--patience", 1, code=UNAVAILABLE)
    assert any(state.glob("queue/*"))


def test_no_standby_takes_over_for_a_fault_that_it_meets_too(nearjoin, start_cluster, small_tables, tmp_path):
    state, out = tmp_path / "state", tmp_path / "out"
    cluster = start_cluster(1, *SMALL, "--state", state, "--standbys", 1)
    nearjoin.run("join", *small_tables, "--out", out)
    submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
    log = (out / "_delta_log").rename(tmp_path / "log")
    epochs = set(state.glob("epochs/*"))
    cluster.add_worker()

    ask(cluster, "wait", "--patience", 1, code=UNAVAILABLE)
    assert set(state.glob("epochs/*")) == epochs
    log.rename(out / "_delta_log")
    assert ask(cluster, "wait")["version"] == 1


@needs_mounts
@pytest.mark.parametrize("name", ["table", "file.parquet", "new/folders/table"])
@pytest.mark.parametrize("has_leftovers", [False, True])
def test_nodes_that_have_all_lost_the_share_accept_no_job(
    nearjoin, start_cluster, small_tables, tmp_path, name, has_leftovers
):
    share = tmp_path / "share"
    for earlier in "table", "file.parquet":
        nearjoin.run("join", *small_tables, "-k", 1, "--out", share / earlier)
    cluster = start_cluster(1, *SMALL)
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    defects.unmount(cluster, leader, share)
    wait_until(lambda: cluster.status()["leading"])
    inside = ["nsenter", "-t", str(leader["pid"]), "-m"]
    defects.restart_with(cluster, worker, launcher=inside)
    # As workers leave them if they lose the share during other jobs.
    for left in LEFTOVERS * has_leftovers:
        subprocess.run([*inside, "install", "-D", "/dev/null", share / left], check=True)
    before = subprocess.check_output([*inside, "find", share])
    join = ["join", *small_tables, "-k", 2, "--out", share / name, "--cluster", cluster.file, *NIGHT]

    waiting = nearjoin.start(*join, "--patience", 100)
    assert "does not see what this machine finds" in waiting.stderr.readline()
    assert subprocess.check_output([*inside, "find", share]) == before
    subprocess.run([*inside, "umount", "--lazy", share], check=True)
    assert (waiting.wait(60), len(read_rows(share / name))) == (0, 100)


@needs_mounts
@pytest.mark.parametrize("has", ["README", "empty/"])
def test_a_client_may_have_a_folder_of_its_own_at_the_shares_path(
    nearjoin, start_cluster, small_tables, tmp_path, has
):
    share = tmp_path / "share"
    share.mkdir()
    (share / has).mkdir() if has.endswith("/") else (share / has).touch()
    cluster = start_cluster(1, *SMALL)
    script = f'mount -t tmpfs own-disk {share}; touch {share}/monday.parquet; exec "$@"'
    out = share / "tuesday/out.parquet"
    launcher = ["unshare", "--mount", "sh", "-ec", script, "-"]
    nearjoin.run("join", *small_tables, "-k", 1, "--out", out, "--cluster", cluster.file, launcher=launcher)
    assert len(read_rows(out)) == 50


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_clean_frees_the_parts_of_a_job_on_a_full_disk(nearjoin, small_tables, tmp_path, name):
    script = f"""
        cd {tmp_path}
        mkdir disk
        mount -t tmpfs -o size=2m small disk
        "$0" join "$@" -k 1 --out disk/{name} --quiet
        LD_PRELOAD=$PAUSE "$0" join "$@" -k 1000 --out disk/{name} --quiet &
        while [ ! -e paused ]; do sleep 0.01; done
        kill -9 $!
        wait
        cat /dev/zero > disk/filler || true
        "$0" clean --out disk/{name} --retention 0s --delete --quiet
        "$0" verify "$@" -k 1 --out disk/{name} --quiet
        find disk -name '*.pq'"""
    launcher = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    env = {"PAUSE": defects.pausing_after(defects.A_PART, tmp_path)["LD_PRELOAD"]}
    assert len(nearjoin.run(*small_tables, launcher=launcher, env=env).stdout.split()) == (name == "out")
