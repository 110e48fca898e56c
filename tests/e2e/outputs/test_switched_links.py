"""A job without a cluster has one turn, wherever the links on its output's path lead."""

import shutil
import signal
import time

import pytest
from defects import A_PART, A_QUEUED_JOB, THE_VERDICT, killed_at, paused_after
from harness import SUPERSEDED, UNAVAILABLE
from test_retries import NIGHT, elsewhere, k_of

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
    assert not list(link.parent.rglob(A_PART))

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


@pytest.mark.parametrize("is_replaced", [True, False])
@pytest.mark.parametrize("moment", [A_PART, THE_VERDICT], ids=["part", "verdict"])
def test_a_clean_up_of_the_old_file_cancels_no_id(nearjoin, join, files, moment, is_replaced):
    link, blue, green = files
    job = paused_after(nearjoin, moment, *join, link, *NIGHT)
    point(link, green)
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == 0
    nearjoin.run("clean", "--out", blue, "--retention", "0s", "--delete")

    point(link, blue)
    if is_replaced:
        nearjoin.run(*join, link, "-k", 2)
    nearjoin.run(*join, link, *NIGHT, code=SUPERSEDED if is_replaced else 0)
    assert k_of(blue) == (2 if is_replaced else 1)


def test_a_job_has_its_turn_beside_the_link_once_it_is_accepted(nearjoin, join, files, tmp_path):
    link, _, green = files
    killed_at(nearjoin, A_QUEUED_JOB, *join, link, *NIGHT)
    let_commands_differ()
    point(link, green)
    nearjoin.run(*join, link, "-k", 2)
    nearjoin.run(*join, link, *NIGHT, code=SUPERSEDED, env={"XDG_STATE_HOME": tmp_path / "other home"})
    assert k_of(green) == 2


@pytest.mark.parametrize("earlier", ["ended", "running"])
def test_one_id_has_a_new_turn_in_each_nights_folder(nearjoin, join, tmp_path, earlier):
    out = tmp_path / "current/out"
    for night in "monday", "tuesday":
        (tmp_path / night).mkdir()
        point(out.parent, night)
        if earlier == "running":
            preview = paused_after(nearjoin, A_PART, *join, out, "-k", 2)
        else:
            nearjoin.run(*join, out, "-k", 2)
        let_commands_differ()
        nearjoin.run(*join, out, *NIGHT)
        if earlier == "running":
            preview.send_signal(signal.SIGCONT)
            assert preview.wait(60) == SUPERSEDED
        assert k_of(out) == 1


def test_a_folder_of_links_has_nothing_else_for_its_readers(nearjoin, join, files, tmp_path):
    (results := tmp_path / "results").mkdir()
    for file in files[1:]:
        point(results / file.name, file)
        nearjoin.run(*join, results / file.name, *NIGHT)
    assert sorted(path.name for path in results.iterdir()) == ["blue.parquet", "green.parquet"]


def test_dropping_a_table_frees_a_committed_id_behind_a_link_too(nearjoin, join, tmp_path):
    (tmp_path / "blue").mkdir()
    point(tmp_path / "current", "blue")
    out = tmp_path / "current/out"
    nearjoin.run(*join, out, *NIGHT)
    shutil.rmtree(out)
    let_commands_differ()
    nearjoin.run(*join, out, "-k", 2)
    nearjoin.run(*join, out, *NIGHT)
    assert k_of(out) == 1
