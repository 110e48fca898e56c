"""Answers that say nothing of an object: a denial, a redirect, a proxy's page, or a reply that is lost."""

import io
import itertools
import json
import threading
import uuid
from urllib.parse import unquote

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT
from minio import Minio
from oracle import brute_force, make_table, read_rows, rows_of, write_inputs
from peaks import npy_tables
from s3_front import in_regions, s3_front

VECTORS = np.random.default_rng(3).normal(size=(70, 4)).astype(np.float32)
QUERIES, BASE = make_table(VECTORS[60:]), make_table(VECTORS[:60])
EXPECTED = brute_force(QUERIES, BASE, 20)
PAGE = 200, {"ETag": '"page"', "Content-Type": "text/html"}, b"<html><body>Closed today</body></html>"


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def bucket(minio):
    return minio.new_bucket()


@pytest.fixture
def join(tmp_path):
    write_inputs(tmp_path, QUERIES, BASE)

    def arguments(base=tmp_path / "base.parquet", out=tmp_path / "out.parquet"):
        return ["join", "--queries", tmp_path / "queries.parquet", "--base", base, "--out", out]

    return arguments


def put(minio, bucket, key, table=None):
    content = io.BytesIO()
    if table:
        pq.write_table(table, content)
    minio.client.put_object(Bucket=bucket.removeprefix("s3://"), Key=key, Body=content.getvalue())


def rows_at(minio, url):
    return rows_of(pq.read_table(url.removeprefix("s3://"), filesystem=minio.filesystem))


def deny(exchange):
    exchange.refuse(403, "AccessDenied")


def redirect(exchange):
    exchange.answer(303, {"Location": "/closed.html"}, b"")


def show_page(exchange):
    exchange.answer(*PAGE)


def refuse_for_quota(exchange):
    exchange.refuse(403, "QuotaExceeded")


def spoiling(is_chosen, spoil, count, after=0):
    """Of the chosen requests, `count` get another answer, once `after` have passed."""
    numbers = itertools.count(-after)

    def behaviour(exchange):
        if exchange.path == "/closed.html":
            return show_page(exchange)
        is_spoiled = is_chosen(exchange.command, unquote(exchange.path)) and 0 <= next(numbers) < count
        return spoil(exchange) if is_spoiled else exchange.pass_on()

    return behaviour


@pytest.mark.parametrize("path", ["base", "base/*/*.parquet", "base/**/rows.parquet"])
def test_an_empty_object_may_mark_a_folder(nearjoin, minio, bucket, join, tmp_path, path):
    put(minio, bucket, "base/a/rows.parquet", BASE[:30])
    put(minio, bucket, "base/b/rows.parquet", BASE[30:])
    # MinIO hides a folder behind an object of its name, so the markers are stored under other names.
    put(minio, bucket, "base/b-marker")
    put(minio, bucket, "base-marker")

    def with_markers(exchange):
        if exchange.path.endswith(("/base", "/base/b")):
            exchange.path += "-marker"
        status, headers, body = exchange.ask_minio()
        if "list-type" in exchange.path:
            body = body.replace(b"-marker", b"")
            headers["Content-Length"] = len(body)
        exchange.answer(status, headers, body)

    with s3_front(minio, with_markers) as env:
        nearjoin.run(*join(f"{bucket}/{path}"), env=env)
    assert read_rows(tmp_path / "out.parquet") == EXPECTED


def test_a_file_that_is_denied_for_a_moment_is_not_left_out(nearjoin, minio, bucket, join):
    put(minio, bucket, "base/a.parquet", BASE[:30])
    put(minio, bucket, "base/b.parquet", BASE[30:])
    with s3_front(minio, spoiling(lambda _, path: "base/b.parquet" in path, deny, 3)) as env:
        assert "AccessDenied" in nearjoin.run(*join(f"{bucket}/base/*.parquet"), env=env, code=INPUT).stderr


@pytest.mark.parametrize("spoil", [deny, redirect])
def test_a_delta_log_that_is_away_for_a_moment_is_found(nearjoin, minio, bucket, join, spoil):
    write_deltalake(f"{bucket}/lake", BASE, storage_options=minio.storage_options)
    put(minio, bucket, "lake/day/rows.parquet", BASE)
    with s3_front(minio, spoiling(lambda _, path: "lake/_delta_log" in path, spoil, 3)) as env:
        assert "Delta table" in nearjoin.run(*join(f"{bucket}/lake/day"), env=env, code=INPUT).stderr


@pytest.mark.parametrize("spoil", [redirect, show_page, refuse_for_quota])
def test_a_write_is_repeated_until_the_store_confirms_it(nearjoin, minio, bucket, join, spoil):
    def is_commit(method, path):
        return method == "PUT" and path.endswith("/out.parquet")

    with s3_front(minio, spoiling(is_commit, spoil, 2)) as env:
        nearjoin.run(*join(out=f"{bucket}/out.parquet"), env=env)
    assert rows_at(minio, f"{bucket}/out.parquet") == EXPECTED


@pytest.mark.parametrize("after", range(8))
@pytest.mark.parametrize("spoil", [deny, redirect, show_page])
def test_a_later_result_that_cannot_be_seen_is_kept(nearjoin, minio, bucket, join, spoil, after):
    out = f"{bucket}/out.parquet"
    is_held, may_go_on = threading.Event(), threading.Event()

    def is_a_late_look(method, path):
        if method == "PUT" and path.endswith(".pq"):
            is_held.set()
            may_go_on.wait(120)
        is_about_it = path.endswith("/out.parquet") or "prefix=out.parquet" in path
        return may_go_on.is_set() and method != "PUT" and is_about_it

    with s3_front(minio, spoiling(is_a_late_look, spoil, 3, after)) as env:
        earlier = nearjoin.start(*join(out=out), "-k", 1, env=env)
        assert is_held.wait(120)
        nearjoin.run(*join(out=out), env=minio.env)
        may_go_on.set()
        earlier.communicate(timeout=120)
    assert earlier.returncode != 0
    assert rows_at(minio, out) == EXPECTED


def test_a_lost_reply_does_not_discredit_a_server_whose_etags_are_random(nearjoin, minio, bucket, join):
    def write_and_fail(exchange):
        key = exchange.path.split("/", 2)[2]
        minio.client.put_object(Bucket=bucket.removeprefix("s3://"), Key=key, Body=uuid.uuid4().bytes)
        exchange.refuse(500, "InternalError")

    once = spoiling(lambda method, _: method == "PUT", write_and_fail, 1)

    def behaviour(exchange):
        return once(exchange) if exchange.headers.get("If-Match", "").strip('"0') else exchange.pass_on()

    with s3_front(minio, behaviour) as env:
        nearjoin.run(*join(out=f"{bucket}/out.parquet"), env=env)
    assert rows_at(minio, f"{bucket}/out.parquet") == EXPECTED


def test_a_download_has_nothing_of_the_reply_that_named_its_region(nearjoin, minio, bucket, join, tmp_path):
    write_deltalake(f"{bucket}/lake", BASE, storage_options=minio.storage_options)
    elsewhere = in_regions({bucket: "eu-west-1"})

    def behaviour(exchange):
        is_download = exchange.command == "GET" and exchange.path.endswith("0.json")
        return elsewhere(exchange) if is_download else exchange.pass_on()

    with s3_front(minio, behaviour) as env:
        nearjoin.run(*join(f"{bucket}/lake"), env=env)
    assert read_rows(tmp_path / "out.parquet") == EXPECTED


def test_an_index_is_read_although_every_long_download_breaks(nearjoin, minio, tmp_path):
    limit = 200_000

    def break_downloads(exchange):
        status, headers, body = exchange.ask_minio()
        if len(body) > limit:
            body, exchange.close_connection = body[:limit], True
        exchange.answer(status, headers, body)

    tables, index = npy_tables(tmp_path, 100, 20_000, 64), f"{minio.new_bucket()}/index"
    nearjoin.run("index", *tables[2:], "--out", index, "--lists", 1000, "--threads", 2, env=minio.env)
    job = ["join", *tables, "--index", index, "--approx", "--nprobe", 8, "--threads", 2]
    nearjoin.run(*job, "--out", tmp_path / "calm", env=minio.env)
    with s3_front(minio, break_downloads) as env:
        nearjoin.run(*job, "--out", tmp_path / "out", env=env)
    assert read_rows(tmp_path / "out") == read_rows(tmp_path / "calm")


@pytest.mark.parametrize("command", ["GET", "HEAD"])
def test_a_web_page_is_no_object(nearjoin, minio, bucket, join, tmp_path, command):
    put(minio, bucket, "base.parquet", BASE)
    asked = set()

    def page_at_first(exchange):
        if exchange.command == command and exchange.path.endswith(".parquet") and not asked:
            asked.add(exchange.path)
            return exchange.answer(*PAGE)
        return exchange.pass_on()

    with s3_front(minio, page_at_first) as env:
        nearjoin.run(*join(f"{bucket}/base.parquet"), env=env)
    assert asked
    assert read_rows(tmp_path / "out.parquet") == EXPECTED


def test_an_object_may_have_the_type_of_a_web_page(nearjoin, minio, bucket, join, tmp_path):
    name, content = bucket.removeprefix("s3://"), (tmp_path / "base.parquet").read_bytes()
    minio.client.put_object(Bucket=name, Key="base.parquet", Body=content, ContentType="text/html")
    nearjoin.run(*join(f"{bucket}/base.parquet"), env=minio.env)
    assert read_rows(tmp_path / "out.parquet") == EXPECTED


def test_a_plan_may_land_after_its_twin_has_ended(nearjoin, minio, bucket, join):
    command, twins = [*join(out=f"{bucket}/out.parquet"), "--job-id", "night"], []

    def run_twin_first(exchange):
        if exchange.command == "PUT" and exchange.path.endswith("/plan.json") and not twins:
            twins.append(nearjoin.start(*command, "--json", env=minio.env))
            twins[0].wait()
        exchange.pass_on()

    with s3_front(minio, run_twin_first) as env:
        report = nearjoin.json(*command, env=env)
    assert (twins[0].returncode, report["run_id"]) == (0, json.loads(twins[0].stdout.read())["run_id"])
    assert rows_at(minio, f"{bucket}/out.parquet") == EXPECTED


@pytest.mark.parametrize("after", [0, 1], ids=["if-match", "if-none-match"])
def test_an_empty_answer_to_a_probe_is_no_verdict_on_the_server(nearjoin, minio, bucket, tmp_path, after):
    rows, spoiled = make_table(np.random.default_rng(0).normal(size=(3000, 4))), []
    write_inputs(tmp_path, rows, rows)
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.parquet"]

    def say_nothing(exchange):
        spoiled.append(exchange.path)
        exchange.answer(200, {}, b"")

    behaviour = spoiling(
        lambda command, path: command == "POST" and "uploadId" in path, say_nothing, 1, after
    )
    with s3_front(minio, behaviour) as env:
        nearjoin.run("join", *tables, "-k", 800, "--out", f"{bucket}/out.parquet", env=env)
    assert ".probe" in spoiled[0]
    nearjoin.run("verify", *tables, "-k", 800, "--out", f"{bucket}/out.parquet", env=minio.env)
