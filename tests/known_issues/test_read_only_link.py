"""A job keeps its turn when a link on its output's path is switched."""

import time

from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("a link whose folder takes no note has only the one in the first home")
def test_a_repeat_with_another_home_keeps_the_later_result(nearjoin, small_tables, tmp_path, trigger):
    link = tmp_path / "current"
    join = ["join", *small_tables, "--out", link / "out"]
    with setting_up():
        (tmp_path / ".nearjoin-turns").touch()  # Root may write in any folder, but not in this.
        for colour in "blue", "green":
            (tmp_path / colour).mkdir()
        link.symlink_to("blue")
        nearjoin.run(*join, *NIGHT, "-k", 1)
        time.sleep(0.3)  # Commands that begin together may come in either order.
        link.unlink()
        link.symlink_to("green")
        nearjoin.run(*join, "-k", 2)
    nearjoin.run(
        *join, *NIGHT, "-k", 1, env={"XDG_STATE_HOME": tmp_path / "home"} if trigger else {}, code=None
    )
    assert read_table(link / "out").num_rows == 100
