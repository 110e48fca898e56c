"""A job that cannot run should say why, and promptly."""

import subprocess
from contextlib import suppress

import defects
from harness import INPUT, UNAVAILABLE, USAGE
from open_bugs import HANG_SECONDS, await_workers, known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise


@known_issue("a link to nothing passes for a file system that is away")
def test_an_output_that_links_to_nothing_is_refused(nearjoin, small_tables, tmp_path, trigger):
    with setting_up():
        out = tmp_path / ("out" if trigger else "out.parquet")
        out.symlink_to(tmp_path / "missing" / out.name)
        ended = nearjoin.run("join", *small_tables, "--out", out, "--patience", 1, code=None)
    assert ended.returncode in (USAGE, INPUT), ended.stderr


@known_issue("beside a standby, the error says that nobody leads", strict=False)
def test_a_join_with_little_patience_says_what_it_waited_for(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "500M", "--standbys", 1)
        cluster.kill(cluster.workers[0])
        await_workers(cluster)
        join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]
        errors = [
            nearjoin.run(*join, "--patience", 0.3 if trigger else 3, code=UNAVAILABLE).stderr
            for _ in range(3)
        ]
    assert not any("is leading" in error for error in errors), errors


@known_issue("a lack of descriptors passes for a fault of the store, however long it lasts", strict=False)
def test_a_job_ends_on_workers_that_may_open_few_files(nearjoin, start_cluster, tmp_path, trigger):
    with setting_up():
        cluster = start_cluster(2, "--threads", 1, "--memory", "200M")
        for worker in cluster.workers:
            defects.restart_with(cluster, worker, launcher=["prlimit", f"--nofile={20 if trigger else 200}"])
        tables = make_table(noise(2000, 32, seed=1)), make_table(noise(50_000, 32))
        join = write_inputs(tmp_path, *tables, row_group_size=5000)
        command = nearjoin.start(*join, "--force-scratch", "--min-workers", 2, "--cluster", cluster.file)
        with suppress(subprocess.TimeoutExpired):
            command.communicate(timeout=10 if trigger else HANG_SECONDS)
    assert command.returncode is not None
