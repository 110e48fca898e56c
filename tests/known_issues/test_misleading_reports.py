"""Reports and metrics should tell what happened."""

import re
import shutil
import time

import numpy as np
from harness import fetch, wait_until
from open_bugs import NIGHT, job_status, known_issue, setting_up, submit
from oracle import make_table, write_inputs
from peaks import noise


@known_issue("the report gives the rows that the base has")
def test_skipped_rows_of_the_base_do_not_count_as_joined(nearjoin, tmp_path, trigger):
    invalid = np.full((5 if trigger else 0, 4), np.nan, np.float32)
    join = write_inputs(tmp_path, make_table(noise(3, 4)), make_table(np.vstack([noise(100, 4), invalid])))
    with setting_up():
        report = nearjoin.json(*join, "--invalid", "skip")
    assert report["base_rows"] == 100


@known_issue("a job that fails before it runs is given the time of its submission", strict=False)
def test_the_metric_tells_when_a_queued_job_failed(start_cluster, small_tables, tmp_path, trigger):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        base, out = shutil.copytree(small_tables[3], tmp_path / "base"), tmp_path / "out"
        submit(cluster, "join", *small_tables[:3], base, "--out", out, "--min-workers", 2, *NIGHT)
        time.sleep(4)  # Sets the two times apart.
        still_queued = time.time()
        shutil.rmtree(out if trigger else base)
        cluster.add_worker()
        wait_until(lambda: job_status(cluster)["state"] == "failed")
        url = cluster.status()["page_url"] + "metrics"
        metric = re.compile(r'last_ending_timestamp_seconds\{state="failed"\} ([1-9]\S*)')
        failed = float(wait_until(lambda: metric.search(fetch(url, cluster.page_token)))[1])
    assert failed > still_queued - 2
