"""The status page in a real browser, and the metrics."""

import json
import re
import shutil
import subprocess
import urllib.error
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import defects
import pyarrow as pa
import pytest
from harness import BINARY, INPUT, TIMEOUT_SECONDS, fetch, wait_until
from pyiceberg.catalog.sql import SqlCatalog

from nearjoin import submit

MARKUP = "<img src=x onerror=document.title=1><b>"


@pytest.fixture
def render(tmp_path):
    """Gives a page's document, after its scripts have run."""
    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("needs chromium")
    options = ["--headless", "--no-sandbox", "--disable-gpu", f"--user-data-dir={tmp_path / 'browser'}"]
    options += ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]

    def document(url):
        command = [chromium, *options, "--virtual-time-budget=1500", "--dump-dom", url]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=True
        ).stdout

    return document


def is_shown(document, panel):
    return "hidden" not in re.search(rf'<\w+ id="{panel}"[^>]*>', document)[0]


def metrics(cluster, page_url=None):
    text = fetch((page_url or cluster.started["page_url"]) + "metrics", cluster.page_token)
    samples = (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))
    return {name: float(value) for name, _, value in samples}


def test_the_page_shows_jobs_workers_and_failures_as_text(
    nearjoin, start_cluster, render, small_tables, endless_tables, tmp_path
):
    cluster = start_cluster(2, "--threads", 1)
    on_cluster = ["--cluster", cluster.file]
    nearjoin.run("join", *small_tables, "--out", tmp_path / MARKUP, "--job-id", "done", *on_cluster)
    repeated = tmp_path / f"{MARKUP}queries"
    repeated.mkdir()
    for name in ("a.parquet", "b.parquet"):
        shutil.copy(next(small_tables[1].glob("*.parquet")), repeated / name)
    nearjoin.run(
        "join", "--queries", repeated, *small_tables[2:], "--out", tmp_path / "b", *on_cluster, code=INPUT
    )
    nearjoin.run(
        "join",
        *small_tables[:3],
        tmp_path / f"{MARKUP}absent",
        "--out",
        tmp_path / "b",
        *on_cluster,
        code=INPUT,
    )
    night = ["--out", tmp_path / "c", "--job-id", "night", "--deadline", "1s", "--detach"]
    nearjoin.run("join", *endless_tables, *night, *on_cluster)
    wait_until(lambda: metrics(cluster).get('nearjoin_job_queries_per_second{job_id="night"}'))
    cluster.kill(cluster.workers[0])
    wait_until(lambda: metrics(cluster).get('nearjoin_workers{state="lost"}') == 1)

    document = render(f"{cluster.started['page_url']}#{cluster.page_token}")
    assert is_shown(document, "dashboard")
    for state in ("committed", "failed", "refused", "running", "late", "alive", "lost"):
        assert f'class="badge {state}"' in document
    assert "1 of 2" in document
    assert "lost worker 127.0.0.1:" in document
    assert re.search(r'<polyline class="fleet" points="[\d., ]+"', document)
    assert "Timeline of night" in document
    assert ">scoring</text>" in document
    assert max(map(float, re.findall(r'<rect class="computing"[^>]* width="([^"]+)"', document))) > 0
    assert "waits for " in document
    assert document.count("&lt;img src=x") >= 3
    assert "<img" not in document


def test_the_page_and_the_metrics_name_a_worker_that_sits_out(
    nearjoin, start_cluster, small_tables, tmp_path, render
):
    cluster = start_cluster(4, "--threads", 1)
    assert metrics(cluster).get("nearjoin_workers_sitting_out", 0) == 0
    defects.set_option(cluster, cluster.workers[0], "--memory", "1M")
    wait_until(lambda: any(worker["memory_bytes"] == 1 << 20 for worker in cluster.status()["workers"]))
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)
    wait_until(lambda: metrics(cluster).get("nearjoin_workers_sitting_out") == 1)
    document = render(f"{cluster.started['page_url']}#{cluster.page_token}")
    assert 'class="badge out"' in document
    assert '<small class="">it has 1 MiB of memory' in document


def test_without_the_token_the_page_asks_for_it(cluster, render):
    for fragment, refused in (("", False), ("#wrong", True)):
        document = render(cluster.started["page_url"] + fragment)
        assert is_shown(document, "sign-in")
        assert is_shown(document, "refusal") == refused
        assert "127.0.0.1" not in document


def test_metrics_follow_a_job(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(2, "--standbys", 1)
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--job-id", "j", "--cluster", cluster.file)
    leader = cluster.status()["page_url"]
    wait_until(lambda: metrics(cluster, leader).get('nearjoin_jobs{state="committed"}') == 1)
    samples = metrics(cluster, leader)
    assert samples['nearjoin_workers{state="alive"}'] == 2
    assert samples['nearjoin_job_progress_ratio{job_id="j"}'] == 1
    assert samples['nearjoin_job_shuffled_candidates_total{job_id="j"}'] >= 1000

    pages = [
        f"http://{node['command'][node['command'].index('--page') + 1]}/" for node in cluster.coordinators
    ]
    assert [metrics(cluster, page) for page in pages if page != leader] == [{"nearjoin_leader": 0}]


def test_an_iceberg_job_shows_as_offered(
    nearjoin, start_cluster, small_tables, tmp_path, render, monkeypatch
):
    monkeypatch.setenv("NEARJOIN_BIN", str(BINARY))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = start_cluster(1)
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/lake.db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("db")
    table = catalog.create_table("db.matches", pa.schema([]))
    job = submit(*small_tables[1::2], out=table, cluster=cluster.file)
    assert "once Python commits them" in nearjoin.run("wait", job, "--cluster", cluster.file).stdout
    wait_until(lambda: metrics(cluster).get('nearjoin_jobs{state="offered"}') == 1)
    assert metrics(cluster)['nearjoin_jobs{state="committed"}'] == 0
    assert 'nearjoin_last_ending_timestamp_seconds{state="offered"}' in metrics(cluster)
    document = render(f"{cluster.started['page_url']}#{cluster.page_token}")
    assert 'class="badge offered"' in document
    assert "once Python commits them" in document


def test_the_chart_shows_short_jobs(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]
    pairs = sum(nearjoin.json(*join)["pairs"] for _ in range(2))
    assert cluster.status()["pairs_scored"] == pairs > 0
    url = cluster.started["page_url"] + "status.json"
    wait_until(lambda: any(rate for _, rate, _ in json.loads(fetch(url, cluster.page_token))["minutes"]))


def test_the_page_may_load_nothing_from_other_sites(cluster):
    with closing(HTTPConnection(urlsplit(cluster.started["page_url"]).netloc)) as connection:
        connection.request("GET", "/")
        policy = connection.getresponse().headers["Content-Security-Policy"]
    sources = {name: allowed for name, *allowed in map(str.split, policy.split(";"))}
    assert sources["default-src"] == ["'none'"]
    assert set().union(*sources.values()) <= {"'none'", "'self'", "data:"}


def test_the_page_is_read_only_and_status_says_where_it_is(nearjoin, cluster):
    page_url = cluster.started["page_url"]
    assert page_url in nearjoin.run("status", "--cluster", cluster.file).stdout
    with pytest.raises(urllib.error.HTTPError, match="404"):
        fetch(page_url + "status.json", cluster.page_token, data=b"{}")


@pytest.mark.parametrize("method", ["POST", "PUT", "PATCH", "DELETE"])
def test_a_write_gets_the_same_answer_before_its_body_has_come(cluster, method):
    with closing(HTTPConnection(urlsplit(cluster.started["page_url"]).netloc, timeout=60)) as connection:
        connection.request(method, "/status.json", headers={"Content-Length": "2"})
        assert connection.getresponse().status == 404
