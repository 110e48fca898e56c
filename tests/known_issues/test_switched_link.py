"""A job without a cluster follows the links on its output's path."""

import shutil
import time

from defects import A_PART, killed_at
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("only a note in the first home leads past a switched link to a folder")
def test_a_retry_with_another_home_keeps_its_turn(nearjoin, small_tables, tmp_path, trigger):
    link = tmp_path / "current"
    join = ["join", *small_tables, "--out", link / "out"]
    with setting_up():
        for colour in "blue", "green":
            (tmp_path / colour).mkdir()
        link.symlink_to("blue")
        killed_at(nearjoin, A_PART, *join, *NIGHT, "-k", 1)
        time.sleep(0.3)  # Commands that begin together may come in either order.
        link.unlink()
        link.symlink_to("green")
        nearjoin.run(*join, "-k", 2)
    nearjoin.run(
        *join, *NIGHT, "-k", 1, env={"XDG_STATE_HOME": tmp_path / "home"} if trigger else {}, code=None
    )
    assert read_table(link / "out").num_rows == 100


@known_issue("the note of a job that has not committed counts although its link has not moved")
def test_dropping_a_table_frees_a_killed_jobs_id(nearjoin, small_tables, tmp_path, trigger):
    out = tmp_path / ("current" if trigger else "blue") / "out"
    join = ["join", *small_tables, "--out", out]
    with setting_up():
        (tmp_path / "blue").mkdir()
        (tmp_path / "current").symlink_to("blue")
        killed_at(nearjoin, A_PART, *join, *NIGHT, "-k", 1)
        shutil.rmtree(out)
        time.sleep(0.3)  # Commands that begin together may come in either order.
        nearjoin.run(*join, "-k", 2)
    nearjoin.run(*join, *NIGHT, "-k", 1)
