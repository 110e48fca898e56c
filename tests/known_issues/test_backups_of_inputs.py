"""A hard link or a chmod changes no byte of a file, so it should disturb nothing that reads the file."""

import os
import shutil

import pytest
from open_bugs import NIGHT, known_issue, queue_held, setting_up, status_after, submit
from peaks import npy_tables

CHANGE_TIME = "a file's change time is part of its version"


@pytest.fixture
def back_up(tmp_path, trigger):
    return lambda: (os.link if trigger else shutil.copy2)(tmp_path / "base.npy", tmp_path / "backup.npy")


@known_issue(CHANGE_TIME)
def test_a_hard_link_to_the_base_fails_no_accepted_job(start_cluster, endless_tables, tmp_path, back_up):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        with queue_held(cluster, endless_tables, tmp_path):
            submit(cluster, "join", *npy_tables(tmp_path, 50, 2000, 8), "--out", tmp_path / "out", *NIGHT)
            back_up()
        status = status_after(cluster)
    assert status["state"] == "committed", status["failure"]
