"""A bad node should sit out. The sound nodes and the job should not be blamed in its place."""

import subprocess

import defects
from open_bugs import (
    ATTEMPTS,
    NIGHT,
    known_issue,
    needs_mounts,
    npy_tables,
    restart_workers,
    setting_up,
    status_after,
    status_when,
    submit,
    value_of,
)


@needs_mounts
@known_issue("the worker that misses a working file is blamed, and not the one that wrote it")
def test_a_worker_that_loses_the_state_folder_between_passes_fails_no_job(start_cluster, tmp_path, trigger):
    job = ["join", *npy_tables(tmp_path, 20_000, 100_000, 64), "-k", 10, "--min-workers", 4, *NIGHT]
    layout = ["--approx", "--stripe-by", "lists", "--passes", 6, "--block-rows", 150]
    for attempt in range(ATTEMPTS):
        with setting_up():
            cluster = start_cluster(4, "--threads", 1, "--memory", "1G")
            # Single tasks go to the lowest address.
            bad = min(cluster.workers, key=lambda node: value_of(node, "--listen"))
            restart_workers(cluster, [bad], launcher=defects.OWN_MOUNTS)
            submit(cluster, *job, *layout, "--out", tmp_path / f"out-{attempt}")
            status_when(cluster, lambda status: (status["activity"] or "").startswith("scoring"), 60)
            if trigger:
                own_disk = ["mount", "-t", "tmpfs", "own-disk", cluster.folder / "state"]
                subprocess.run(["nsenter", "-t", str(bad["pid"]), "-m", *own_disk], check=True)
            else:
                cluster.kill(bad)
            status = status_after(cluster, seconds=60)
            cluster.down()
        blamed = {each["worker"] for each in status["sat_out"]} - {value_of(bad, "--listen")}
        assert (status["state"], blamed) == ("committed", set()), status["failure"]


@known_issue("each worker judges its scratch alone, without a look at the others'")
def test_no_worker_sits_out_when_all_have_equally_slow_scratch(start_cluster, tmp_path, trigger):
    job = ["join", *npy_tables(tmp_path, 200, 40_000, 64), "-k", 1, "--min-workers", 4, *NIGHT]
    layout = ["--force-scratch", "--stripes", 4, "--copies", 2, "--block-rows", 2]
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    for attempt in range(ATTEMPTS):
        with setting_up():
            cluster = start_cluster(4, "--threads", 1, "--memory", "300M", "--scratch", scratch)
            for worker in cluster.workers:
                defects.slow_scratch(cluster, worker, scratch, 3 if trigger else 0)
            submit(cluster, *job, *layout, "--out", tmp_path / f"out-{attempt}")
            status = status_when(cluster, lambda status: status["sat_out"], 40)
            for node in cluster.nodes:
                cluster.kill(node)
        assert status["sat_out"] == []


@known_issue("a worker is judged by the store's silence only while it takes up the job")
def test_a_worker_whose_reads_of_the_input_never_return_is_named(start_cluster, tmp_path, trigger):
    with setting_up():
        inputs = tmp_path / "inputs"
        inputs.mkdir()
        job = ["join", *npy_tables(inputs, 2000, 400_000, 64), "--out", tmp_path / "out", "--min-workers", 4]
        cluster = start_cluster(4, "--threads", 1, "--memory", "1G")
        bad = cluster.workers[:1] if trigger else []
        for worker in bad:
            defects.slow_scratch(cluster, worker, inputs, 600)
        submit(cluster, *job, "--stripes", 4, "--copies", 1, *NIGHT)
        status = status_after(cluster, seconds=60)
        for worker in bad:
            cluster.kill(worker)
    assert [each["worker"] for each in status["sat_out"]] == [value_of(node, "--listen") for node in bad]
