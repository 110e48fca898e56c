"""A job that is killed, or whose output is deleted under it, should leave nothing for good."""

import shutil

from open_bugs import (
    NIGHT,
    known_issue,
    paused_after_a_part,
    setting_up,
)


@known_issue("a job with no record may still publish, so `clean` keeps its files")
def test_clean_frees_the_parts_of_a_job_that_was_killed_after_its_output_was_moved_away(
    nearjoin, endless_tables, small_tables, tmp_path, trigger
):
    out = tmp_path / "out"
    with setting_up():
        job = paused_after_a_part(nearjoin, ["join", *endless_tables, "--out", out, *NIGHT], out)
        job.kill()
        job.wait()
        if trigger:  # As if the part had been under way at the move.
            moved = out.rename(tmp_path / "moved")
            shutil.copytree(moved / "data", out / "data")
        nearjoin.run("join", *small_tables, "--out", out)
        cleaning = nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")
    assert not list(out.glob("data/night-*/*.pq")), cleaning
