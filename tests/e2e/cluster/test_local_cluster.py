"""`cluster down` stops all the nodes of its folder, and no others."""

import json
import os
import shutil
import subprocess

import psutil
import pytest
from harness import E2E, USAGE, wait_until

UP = ["cluster", "up", "--workers", 1, "--threads", 1, "--memory", "200M", "--scratch-size", 0, "--dir"]
DOWN = ["cluster", "down", "--dir"]
# This user may open any file, so that the program and the test's folder can lie anywhere.
AS_NOBODY = [
    "setpriv",
    *["--reuid=65534", "--regid=65534", "--clear-groups"],
    *["--inh-caps=+dac_override", "--ambient-caps=+dac_override"],
]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")


def nodes_in(folder):
    return [
        process
        for process in psutil.process_iter(["cmdline"])
        if (words := process.info["cmdline"] or [])[2:3] == ["--dir"]
        and words[3].startswith(f"{folder.resolve()}/")
    ]


@pytest.fixture
def live(tmp_path):
    """A folder for a cluster. No node of the test outlives it, whatever `cluster down` does."""
    yield tmp_path / "live"
    for node in nodes_in(tmp_path):
        node.kill()


def test_a_copy_of_a_folder_has_a_cluster_of_its_own(nearjoin, live, tmp_path):
    nearjoin.run(*UP, live)
    copy = shutil.copytree(live, tmp_path / "copy", ignore=shutil.ignore_patterns("state"))
    assert "is a copy" in nearjoin.run(*DOWN, copy, code=USAGE).stderr
    nearjoin.run(*UP, copy)
    assert nearjoin.json(*DOWN, copy)["stopped"] == 2
    assert (len(nodes_in(live)), len(nodes_in(copy))) == (2, 0)


@pytest.mark.parametrize("how", ["moved", "linked"])
def test_a_folder_keeps_its_cluster_under_another_name(nearjoin, live, tmp_path, how):
    nearjoin.run(*UP, live, "--state", tmp_path / "state")
    other = tmp_path / "other"
    if how == "moved":
        live.rename(other)
    else:
        other.symlink_to(live)
    assert nearjoin.json(*DOWN, other)["stopped"] == 2
    assert not nodes_in(live)


def test_a_start_waits_for_one_that_is_under_way(nearjoin, live, tmp_path):
    """The first has found no cluster, and is slow to write cluster.json under its hidden name."""
    settings = [f'-DFOLDER="{live}/.nearjoin-tmp"', "-DSECONDS=2"]
    source, library = E2E / "slow_disk.cc", tmp_path / "slow.so"
    subprocess.run(["c++", "-shared", "-fPIC", *settings, "-o", library, source], check=True)
    first = nearjoin.start(*UP, live, env={"LD_PRELOAD": str(library)})
    wait_until(lambda: any(live.glob(".nearjoin-tmp*")) or first.poll() is not None)
    assert "already running" in nearjoin.run(*UP, live, code=USAGE).stderr
    assert first.wait(60) == 0
    assert nearjoin.json(*DOWN, live)["stopped"] == 2
    assert not nodes_in(live)


@needs_root
def test_root_stops_a_users_cluster(nearjoin, live):
    nearjoin.run(*UP, live, launcher=AS_NOBODY)
    assert [node.uids().real for node in nodes_in(live)] == [65534, 65534]
    assert nearjoin.json(*DOWN, live)["stopped"] == 2
    assert not nodes_in(live)


@needs_root
def test_a_user_who_may_not_stop_the_nodes_is_told(nearjoin, live):
    nearjoin.run(*UP, live)
    assert "another user's" in nearjoin.run(*DOWN, live, launcher=AS_NOBODY, code=USAGE).stderr
    assert len(nodes_in(live)) == 2


def test_a_file_that_names_another_program_is_refused(nearjoin, tmp_path):
    arguments = ["-c", "read line", str(tmp_path)]
    bystander = nearjoin.start(*arguments, program="/bin/sh", stdin=subprocess.PIPE)
    node = {"role": "worker", "pid": bystander.pid, "command": ["/bin/sh", *arguments]}
    (tmp_path / "cluster.json").write_text(json.dumps({"address": "127.0.0.1:1", "nodes": [node]}))
    assert "is not from" in nearjoin.run(*DOWN, tmp_path, code=USAGE).stderr
    assert bystander.poll() is None
