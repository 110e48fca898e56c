"""The repeat of a committed job replaces no later result, wherever its link leads by then."""

import pytest
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("the note beside a link goes at the commit, and the link's new end does not know the id")
@pytest.mark.parametrize("suffix", [".parquet", ""])
def test_a_repeat_keeps_the_later_result(nearjoin, small_tables, tmp_path, suffix, trigger):
    join = ["join", *small_tables, "--out"]
    link, blue, green = (tmp_path / f"{name}{suffix}" for name in ("latest", "blue", "green"))
    with setting_up():
        for out in blue, green:
            nearjoin.run(*join, out, "-k", 3)
        link.symlink_to(blue)
        nearjoin.run(*join, link, *NIGHT, "-k", 1)
        if trigger:
            link.unlink()
            link.symlink_to(green)
        nearjoin.run(*join, link, "-k", 2)
    nearjoin.run(*join, link, *NIGHT, "-k", 1, code=None)
    assert read_table(link).num_rows == 100
