"""A job that is killed, or whose output is deleted under it, should leave nothing for good."""

import shutil

from defects import THE_OUTCOME, THE_VERDICT, killed_at
from harness import INPUT, wait_until
from open_bugs import (
    NIGHT,
    job_status,
    known_issue,
    paused_after_a_part,
    setting_up,
    submit,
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
        if trigger:  # As if the part had been under way since the move.
            moved = out.rename(tmp_path / "moved")
        nearjoin.run("join", *small_tables, "--out", out)
        if trigger:
            shutil.copytree(moved / "data", out / "data", dirs_exist_ok=True)
        cleaning = nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")
    assert not list(out.glob("data/night-*/*.pq")), cleaning


@known_issue("its upload may be on its way, so it is withdrawn only once another job has replaced the file")
def test_a_file_s_job_ends_if_it_has_lost_its_parts_and_its_inputs(nearjoin, small_tables, tmp_path, trigger):
    base = shutil.copytree(small_tables[3], tmp_path / "base")
    join = ["join", *small_tables[:3], base, "--out", tmp_path / "out.parquet", *NIGHT, "--patience", 1]
    with setting_up():
        killed_at(nearjoin, THE_VERDICT if trigger else THE_OUTCOME, *join)
        next(tmp_path.glob(".out.parquet.nearjoin/**/*.pq")).unlink()
        shutil.rmtree(base)
    nearjoin.run(*join, code=INPUT)


@known_issue("a later leader cannot tell a dropped table from restored records, unless a worker has the job")
def test_a_job_fails_if_its_table_was_made_anew_while_all_nodes_were_down(
    nearjoin, start_cluster, endless_tables, small_tables, tmp_path, trigger
):
    out = tmp_path / "out"
    with setting_up():
        cluster = start_cluster(1)
        submit(cluster, "join", *endless_tables, "--out", out, *NIGHT)
        wait_until(lambda: job_status(cluster)["progress"] > 0)
        nodes = [*cluster.coordinators, *(cluster.workers if trigger else [])]
        for node in nodes:
            cluster.kill(node)
        out.rename(tmp_path / "dropped")
        nearjoin.run("join", *small_tables, "--out", out)
        for node in nodes:
            cluster.restart(node)
    nearjoin.run("wait", "night", "--cluster", cluster.file, "--patience", 5, code=INPUT)
