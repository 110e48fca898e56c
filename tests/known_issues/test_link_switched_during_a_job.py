"""A job without a cluster begins again if the link to its .parquet file is switched."""

import signal
import time

import pytest
from defects import A_PART, paused_after
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


def point(link, target):
    link.unlink(missing_ok=True)
    link.symlink_to(target)


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "days").mkdir()
    return tmp_path / "days"


@pytest.fixture
def switched_job(nearjoin, small_tables, tmp_path, folder, trigger):
    """Its link leaves blue while it runs, or else afterwards. Returns a join through the link."""
    link = tmp_path / "latest.parquet"
    join = ["join", *small_tables, "--out", link]
    with setting_up():
        for colour in "green", "blue":
            point(link, folder / f"{colour}.parquet")
            nearjoin.run("join", *small_tables, "--out", folder / f"{colour}.parquet", "-k", 3)
        job = paused_after(nearjoin, A_PART, *join, *NIGHT, "-k", 1)
        if trigger:
            point(link, folder / "green.parquet")
        job.send_signal(signal.SIGCONT)
        assert job.wait(60) == 0
    return join


@known_issue("the plan that keeps the job's turn stays beside the old file")
def test_nothing_stays_beside_the_old_file(switched_job, folder):
    assert sorted(path.name for path in folder.iterdir()) == ["blue.parquet", "green.parquet"]


@known_issue("that plan gives its turn to the id's next job, though the file was made anew")
def test_an_earlier_job_does_not_replace_the_ids_next_result(nearjoin, switched_job, tmp_path, folder):
    blue = folder / "blue.parquet"
    with setting_up():
        blue.unlink()
        blue.write_bytes((folder / "green.parquet").read_bytes())
        point(tmp_path / "latest.parquet", blue)
        time.sleep(0.3)  # Commands that begin together may come in either order.
        earlier = paused_after(nearjoin, A_PART, *switched_job, "-k", 2)
        time.sleep(0.3)
        nearjoin.run(*switched_job, *NIGHT, "-k", 1)
    earlier.send_signal(signal.SIGCONT)
    earlier.wait(60)
    assert read_table(blue).num_rows == 50
