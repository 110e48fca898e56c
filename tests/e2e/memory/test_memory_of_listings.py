"""A job with far too many files is refused before their names pass its --memory."""

import re

import pytest
from harness import USAGE
from peaks import DEEP, join_of_many_files, join_of_many_logged_files, run_within


def assert_refused(nearjoin, join):
    error = run_within(nearjoin, 150, *join, "--threads", 1, code=USAGE).stderr
    assert re.search(r"it needs \d+ MiB.* for its lists of files, and has \d+ MiB", error)


@pytest.mark.parametrize("files", [10_000, 20_000, 45_000])
def test_plain_files(nearjoin, tmp_path, files):
    join = join_of_many_files(tmp_path, files, below=DEEP)
    assert_refused(nearjoin, join)
    assert_refused(nearjoin, ["join", "--queries", tmp_path / "base/*", *join[3:]])


@pytest.mark.parametrize("entries", [10, 30])
def test_a_delta_table(nearjoin, tmp_path, entries):
    assert_refused(nearjoin, join_of_many_logged_files(tmp_path, entries, 1000))
