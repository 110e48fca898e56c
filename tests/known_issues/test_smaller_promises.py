"""Open bugs that share no cause with another."""

import shutil

from open_bugs import known_issue, setting_up
from peaks import join_of_many_logged_files, run_within


def late_file(nearjoin, join, out, jobs, name):
    """Leaves a new table of one version. Returns a file of the log of the one before it, and its bytes."""
    for _ in range(jobs):
        nearjoin.run(*join)
    file = out / "_delta_log" / name
    late = file.read_bytes()
    shutil.rmtree(out)
    nearjoin.run(*join)
    return file, late


@known_issue("nearjoin deletes nothing in a log, and every reader starts from the latest checkpoint")
def test_a_late_checkpoint_of_a_dropped_table_stops_no_job(nearjoin, small_tables, tmp_path, trigger):
    with setting_up():
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        file, late = late_file(nearjoin, join, tmp_path / "out", 11, f"{10:020}.checkpoint.parquet")
        if trigger:
            file.write_bytes(late)
        following = nearjoin.run(*join, code=None)
    assert following.returncode == 0, following.stderr


@known_issue("a log entry is fetched whole")
def test_one_huge_log_entry_stays_within_memory(nearjoin, tmp_path, trigger):
    with setting_up():
        join = join_of_many_logged_files(tmp_path, *((1, 45_000) if trigger else (45, 1000)))
    run_within(nearjoin, 150, *join, "--threads", 1, code=None)
