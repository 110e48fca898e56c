"""A job without a cluster follows the links on its output's path."""

import signal
import time

from defects import A_PART, killed_at, paused_after
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("a job writes the file to which its link led at the start")
def test_the_file_that_a_link_has_left_stays(nearjoin, small_tables, tmp_path, trigger):
    join = ["join", *small_tables, "--out"]
    link, blue, green = (tmp_path / f"{name}.parquet" for name in ("latest", "blue", "green"))
    with setting_up():
        for file in blue, green:
            nearjoin.run(*join, file, "-k", 3)
        link.symlink_to(blue if trigger else green)
        job = paused_after(nearjoin, A_PART, *join, link, "-k", 1)
        link.unlink()
        link.symlink_to(green)
        job.send_signal(signal.SIGCONT)
        assert job.wait(60) == 0
    assert read_table(blue).num_rows == 150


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
