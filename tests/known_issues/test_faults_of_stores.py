"""A passing fault of a store should only delay a job, and a lasting one should end it."""

import shutil
from contextlib import suppress

from harness import wait_until
from minio import Minio
from open_bugs import NIGHT, has_ended, job_status, known_issue, setting_up, submit
from peaks import npy_tables
from s3_front import s3_front


@known_issue("a node follows the links of --serve only when it starts")
def test_a_share_that_is_mounted_late_is_served(nearjoin, start_cluster, small_tables, tmp_path, trigger):
    share, link, results = tmp_path / "share", tmp_path / "link", tmp_path / "results"
    with setting_up():
        results.mkdir()
        link.symlink_to(share)
        if not trigger:
            share.mkdir()
        cluster = start_cluster(1, "--threads", 1, "--serve", link, "--serve", results)
        rows = shutil.copytree(small_tables[1], share / "rows").name
    tables = ["--queries", link / rows, "--base", link / rows]
    nearjoin.run("join", *tables, "--out", results / "out", "--cluster", cluster.file)


@known_issue("the download of a whole object starts again from its first byte")
def test_an_index_is_read_although_every_long_download_breaks(nearjoin, tmp_path, trigger):
    limit = 200_000

    def break_downloads(exchange):
        status, headers, body = exchange.ask_minio()
        if len(body) > limit and (trigger or ".pq" in exchange.path):
            body, exchange.close_connection = body[:limit], True
        exchange.answer(status, headers, body)

    with Minio(tmp_path / "minio") as minio, s3_front(minio, break_downloads) as env:
        with setting_up():
            tables, index = npy_tables(tmp_path, 100, 20_000, 64), f"{minio.new_bucket()}/index"
            nearjoin.run("index", *tables[2:], "--out", index, "--lists", 1000, "--threads", 2, env=minio.env)
        options = ["--index", index, "--approx", "--nprobe", 8, "--threads", 2, "--patience", 3]
        nearjoin.run("join", *tables, *options, "--out", tmp_path / "out", env=env)


@known_issue("a job that has decided to commit tries again for ever")
def test_a_job_ends_if_its_log_entry_is_denied(nearjoin, start_cluster, small_tables, tmp_path, trigger):
    def deny_second_entry(exchange):
        if trigger and exchange.command == "PUT" and f"_delta_log/{1:020}.json" in exchange.path:
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, deny_second_entry) as env:
        join = ["join", *small_tables, "--out", f"{minio.new_bucket()}/out"]
        nearjoin.run(*join, env=env)
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=env)
        submit(cluster, *join, *NIGHT)
        with suppress(AssertionError):
            wait_until(lambda: has_ended(job_status(cluster)), 25)
        status = job_status(cluster)
    assert has_ended(status), status["activity"]
