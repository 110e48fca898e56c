"""A job that kills its workers should fail after about ten deaths."""

import time

import defects
from harness import peak_mib
from open_bugs import NIGHT, has_ended, job_status, known_issue, setting_up, submit
from oracle import make_table, write_inputs
from peaks import noise

MOST_DEATHS, LIMIT_MIB = 30, 100


@known_issue("a death counts against a block's owner, and not against the holder of its tile", strict=False)
def test_a_tile_that_kills_its_holders_ends_its_job_promptly(start_cluster, tmp_path, trigger):
    """A few queries match a quarter of the base. A worker past the limit is restarted, as in a container."""
    with setting_up():
        queries, base = noise(2000, 16, seed=1), noise(800_000, 16)
        base[:200_000] = 1 + base[:200_000] / 1000
        queries[: 32 if trigger else 0] = 1
        join = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=200_000)
        join += ["-k", "all", "--min-score", 0.99, "--stripe-by", "chunks", "--stripes", 8, "--copies", 1]
        cluster = start_cluster(8, "--threads", 1, "--memory", "2G", "--scratch-size", 0)
        submit(cluster, *join, "--block-rows", 2000, "--min-workers", 8, *NIGHT)
        deaths, deadline = 0, time.monotonic() + 60
        while deaths <= MOST_DEATHS and not has_ended(job_status(cluster)) and time.monotonic() < deadline:
            for _ in range(20):
                for worker in cluster.workers:
                    if peak_mib(worker["pid"]) > LIMIT_MIB:
                        defects.restart_with(cluster, worker)
                        deaths += 1
                time.sleep(0.01)
    assert deaths <= MOST_DEATHS
