"""A hard link or a chmod changes no byte of a file, so it should disturb nothing that reads the file."""

import os
import shutil

from harness import wait_until
from open_bugs import NIGHT, known_issue, setting_up, status_after, submit
from peaks import npy_tables


@known_issue("a job that did not wait has no checksums to prove that the bytes are the same", strict=False)
def test_a_hard_link_to_the_base_fails_no_running_job(start_cluster, tmp_path, trigger):
    """The job does wait if the leader has already given up on the paused worker."""
    with setting_up():
        tables = npy_tables(tmp_path, 50, 2000, 8)
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        wait_until((cluster.folder / "state/identity.confirmed").exists)
        cluster.pause(cluster.workers[0])
        submit(cluster, "join", *tables, "--out", tmp_path / "out", *NIGHT, "--min-workers", 1)
        (os.link if trigger else shutil.copy2)(tmp_path / "base.npy", tmp_path / "backup.npy")
        cluster.resume(cluster.workers[0])
        status = status_after(cluster)
    assert status["state"] == "committed", status["failure"]
