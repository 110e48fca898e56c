"""A job without a cluster has one turn, wherever the links on its output's path lead."""

import signal
import time

import pytest
from defects import A_PART, killed_at, paused_after
from harness import SUPERSEDED
from test_retries import NIGHT, elsewhere, k_of

TO_A_FILE = ("latest.parquet", "latest.parquet", "out.parquet")
TO_A_TABLE = ("latest", "latest", "out")


@pytest.fixture
def join(small_tables):
    return ["join", *small_tables, "--out"]


def point(link, target):
    link.unlink(missing_ok=True)
    link.symlink_to(target)


def let_commands_differ():
    time.sleep(0.3)  # Those that begin together may come in either order.


@pytest.mark.parametrize(
    ("out", "link", "target", "first"),
    [
        (*TO_A_FILE, "superseded"),
        (*TO_A_FILE, "superseded elsewhere"),
        (*TO_A_FILE, "killed elsewhere"),
        (*TO_A_TABLE, "superseded"),
        (*TO_A_TABLE, "killed elsewhere"),
        ("current/out.parquet", "current", ".", "killed"),
        ("current/out", "current", ".", "killed"),
    ],
)
def test_a_retry_after_a_switch_replaces_no_later_result(nearjoin, join, tmp_path, out, link, target, first):
    out, link = tmp_path / out, tmp_path / link
    for colour in "blue", "green":
        nearjoin.run(*join, tmp_path / colour / f"out{out.suffix}", "-k", 3)
    point(link, tmp_path / "blue" / target)
    if "superseded" in first:
        job = paused_after(nearjoin, A_PART, *join, out, *NIGHT)
        nearjoin.run(*join, out, "-k", 4)
        job.send_signal(signal.SIGCONT)
        assert job.wait(60) == SUPERSEDED
    else:
        killed_at(nearjoin, A_PART, *join, out, *NIGHT)
    let_commands_differ()
    point(link, tmp_path / "green" / target)
    nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED, **(elsewhere(tmp_path) if "elsewhere" in first else {}))
    assert k_of(out) == 2


def test_a_write_to_the_file_that_a_link_has_left_supersedes_nothing(nearjoin, join, tmp_path):
    link, blue, green = (tmp_path / f"{name}.parquet" for name in ("latest", "blue", "green"))
    for file in blue, green:
        nearjoin.run(*join, file, "-k", 3)
    point(link, blue)
    job = paused_after(nearjoin, A_PART, *join, link, *NIGHT)
    point(link, green)
    nearjoin.run(*join, blue, "-k", 4)
    job.send_signal(signal.SIGCONT)

    assert (job.wait(60), k_of(link), k_of(blue)) == (0, 1, 4)
    assert not list(tmp_path.glob(".nearjoin-waiting-*"))
