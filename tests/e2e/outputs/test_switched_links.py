"""A job has one turn, wherever the links on its output's path lead."""

import shutil
import signal
import time

import pytest
from defects import A_PART, THE_VERDICT, killed_at, paused_after
from harness import SUPERSEDED, UNAVAILABLE
from test_outputs import AS_NOBODY
from test_retries import NIGHT, SMALL, elsewhere, k_of, needs_root

TO_A_FILE = ("latest.parquet", "latest.parquet", "out.parquet")
TO_A_TABLE = ("latest", "latest", "out")
TO_A_FOLDER = ("current/out", "current", ".")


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
        (*TO_A_FOLDER, "killed"),
        (*TO_A_FOLDER, "killed elsewhere"),
        (*TO_A_FILE, "committed"),
        (*TO_A_TABLE, "committed"),
        (*TO_A_FOLDER, "committed elsewhere"),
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
    elif "committed" in first:
        nearjoin.run(*join, out, *NIGHT)
    else:
        killed_at(nearjoin, A_PART, *join, out, *NIGHT)
    let_commands_differ()
    point(link, tmp_path / "green" / target)
    nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED, **(elsewhere(tmp_path) if "elsewhere" in first else {}))
    assert k_of(out) == 2


def test_a_write_to_the_file_that_a_link_has_left_supersedes_nothing(nearjoin, join, files):
    link, blue, green = files
    job = paused_after(nearjoin, A_PART, *join, link, *NIGHT)
    point(link, green)
    nearjoin.run(*join, blue, "-k", 4)
    job.send_signal(signal.SIGCONT)

    assert (job.wait(60), k_of(link), k_of(blue)) == (0, 1, 4)
    assert not list(link.parent.glob(".nearjoin-waiting-*"))


@pytest.fixture
def files(nearjoin, join, tmp_path):
    """A link, the file to which it leads, and another."""
    link, blue, green = (tmp_path / f"{name}.parquet" for name in ("latest", "blue", "green"))
    for file in blue, green:
        nearjoin.run(*join, file, "-k", 3)
    point(link, blue)
    return link, blue, green


@pytest.mark.parametrize("job_id", [["--job-id", "night"], []], ids=["named", "unnamed"])
@pytest.mark.parametrize(
    "moment", [A_PART, "*/outcome.json", THE_VERDICT], ids=["part", "outcome", "verdict"]
)
def test_the_file_that_a_link_has_left_stays(nearjoin, join, files, moment, job_id):
    link, blue, green = files
    job = paused_after(nearjoin, moment, *join, link, "-k", 1, *job_id)
    point(link, green)
    job.send_signal(signal.SIGCONT)
    assert (job.wait(60), k_of(green), k_of(blue)) == (0, 1, 3)

    point(link, blue)
    nearjoin.run(*join, link, "-k", 1, *job_id)
    assert k_of(blue) == 1


def test_a_job_whose_link_is_away_writes_nothing_in_its_place(nearjoin, join, files):
    link, blue, _ = files
    job = paused_after(nearjoin, A_PART, *join, link, *NIGHT)
    link.unlink()
    job.send_signal(signal.SIGCONT)
    assert (job.wait(60), link.exists(), k_of(blue)) == (UNAVAILABLE, False, 3)

    point(link, blue)
    nearjoin.run(*join, link, *NIGHT)
    assert k_of(blue) == 1


def test_a_repeat_after_a_switch_replaces_an_earlier_result(nearjoin, join, files):
    link, _, green = files
    let_commands_differ()
    nearjoin.run(*join, link, *NIGHT)
    point(link, green)
    nearjoin.run(*join, link, *NIGHT)
    assert k_of(green) == 1


def test_a_link_has_the_turn_of_the_job_and_not_of_its_repeat(nearjoin, join, files):
    link, blue, green = files
    nearjoin.run(*join, blue, *NIGHT)
    let_commands_differ()
    nearjoin.run(*join, green, "-k", 2)
    nearjoin.run(*join, link, *NIGHT)
    point(link, green)
    nearjoin.run(*join, link, *NIGHT, code=SUPERSEDED)
    assert k_of(green) == 2


def test_so_it_has_for_the_next_cluster(nearjoin, start_cluster, join, files):
    link, _, green = files
    nearjoin.run(*join, link, *NIGHT, "--cluster", start_cluster(1, *SMALL).file)
    let_commands_differ()
    point(link, green)
    nearjoin.run(*join, link, "-k", 2)
    nearjoin.run(*join, link, *NIGHT, "--cluster", start_cluster(1, *SMALL).file, code=SUPERSEDED)
    assert k_of(green) == 2


def test_a_link_that_a_file_has_replaced_counts_as_switched(nearjoin, join, files):
    link, _, green = files
    nearjoin.run(*join, link, *NIGHT)
    let_commands_differ()
    nearjoin.run(*join, green, "-k", 2)
    green.rename(link)
    nearjoin.run(*join, link, *NIGHT, code=SUPERSEDED)
    assert k_of(link) == 2


@needs_root
def test_the_home_has_the_turn_if_the_links_folder_is_read_only(nearjoin, join, tmp_path):
    link = tmp_path / "current"
    for folder in "blue", "green", "home":
        (tmp_path / folder).mkdir()
        shutil.chown(tmp_path / folder, 65534)
    night = [*join, link / "out", *NIGHT, "--scratch-size", 0]
    nobody = {"launcher": AS_NOBODY, "env": {"XDG_STATE_HOME": tmp_path / "home"}}
    point(link, "blue")
    nearjoin.run(*night, **nobody)
    let_commands_differ()
    point(link, "green")
    nearjoin.run(*join, link / "out", "-k", 2, "--scratch-size", 0, **nobody)
    nearjoin.run(*night, **nobody, code=SUPERSEDED)
    assert not (tmp_path / ".nearjoin-turns").exists()


@pytest.mark.parametrize("first", ["killed", "committed"])
def test_dropping_a_table_frees_its_ids_behind_a_link_too(nearjoin, join, tmp_path, first):
    (tmp_path / "blue").mkdir()
    point(tmp_path / "current", "blue")
    out = tmp_path / "current/out"
    killed_at(nearjoin, A_PART, *join, out, *NIGHT) if first == "killed" else nearjoin.run(*join, out, *NIGHT)
    shutil.rmtree(out)
    let_commands_differ()
    nearjoin.run(*join, out, "-k", 2)
    nearjoin.run(*join, out, *NIGHT)
    assert k_of(out) == 1
