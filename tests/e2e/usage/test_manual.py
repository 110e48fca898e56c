"""Runs the `sh` and `python` snippets of the README and of each page in docs/, and checks the manual's names.

A snippet that needs other machines, or that builds or benchmarks, opens its fence with `sh no-run` or
`python no-run`. Each page starts in a new folder, with the tables that the tutorial's first snippet makes.
S3 is a local server that has two of them in the bucket `vectors`, and `client.json` names a local cluster.
"""

import importlib.util
import itertools
import json
import os
import re
import subprocess
import sys
import textwrap

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, fetch, wait_until
from minio import Minio

FENCE = re.compile(r"^ *```([^\n]*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
DOCS = REPOSITORY / "docs"
PAGES = [*sorted(REPOSITORY.glob("*.md")), *sorted(DOCS.glob("*.md"))]
NOTES = sorted(page for folder in ("bench", "tests") for page in (REPOSITORY / folder).rglob("README.md"))
JOURNAL = sorted((REPOSITORY / "journal").glob("*.md"))


def snippets(page):
    fenced = FENCE.findall(page.read_text())
    return [(language, textwrap.dedent(code)) for language, code in fenced if language in ("sh", "python")]


def each_of(pages):
    return pytest.mark.parametrize("page", pages, ids=lambda page: str(page.relative_to(REPOSITORY)))


def with_small_data(code):
    return re.sub(r"(nearjoin generate .*)", lambda line: re.sub(r"-rows \w+", "-rows 500", line[0]), code)


def stays_in_its_folder(language, code):
    """A snippet that installs something, or names another host, must not run by an oversight."""
    lines = code.replace("\\\n", " ").splitlines() if language == "sh" else []
    known = r"$|#|nearjoin (?!coordinator|worker)|export PATH=|DAY=[\d-]+$"
    return all(re.match(known, line) for line in lines) and not re.search(r"https?://|0\.0\.0\.0", code)


@pytest.fixture
def server(tmp_path):
    with Minio(tmp_path / "minio") as started:
        started.client.create_bucket(Bucket="vectors")
        yield started


@pytest.fixture
def folder(nearjoin, server, tmp_path):
    (folder := tmp_path / "user").mkdir()
    yield folder
    for left_running in folder.glob("*/cluster.json"):
        nearjoin.run("cluster", "down", "--dir", left_running.parent)


@pytest.fixture
def run_snippet(nearjoin, server, folder, tmp_path):
    (programs := tmp_path / "bin").mkdir()
    (programs / "nearjoin").symlink_to(BINARY)
    settings = {
        "PATH": f"{programs}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "python"),
        "NEARJOIN_BIN": str(BINARY),
        "AWS_ALLOW_HTTP": "true",
        "SPARK_LOCAL_IP": "127.0.0.1",
    }
    environment = os.environ | nearjoin.env | server.env | settings

    def run(language, code):
        assert stays_in_its_folder(language, code), f"mark this snippet no-run:\n{code}"
        interpreter = ["bash", "-euxo", "pipefail"] if language == "sh" else [sys.executable]
        command = [*interpreter, "-c", with_small_data(code)]
        subprocess.run(command, cwd=folder, env=environment, timeout=TIMEOUT_SECONDS, check=True)

    return run


@each_of([page for page in PAGES if snippets(page)])
def test_snippets_run(page, server, folder, run_snippet, start_cluster):
    tutorial = DOCS / "tutorial.md"
    if page != tutorial:
        run_snippet(*snippets(tutorial)[0])
        for name in ("items/part-0.parquet", "orders/part-0.parquet"):
            server.client.upload_file(folder / name, "vectors", name)
    if any("client.json" in code for _, code in snippets(page)):
        cluster = start_cluster(1, "--threads", 1, "--state", "s3://vectors/state", env=server.env)
        client = json.loads((cluster.folder / "credentials/client.json").read_text())
        (folder / "client.json").write_text(json.dumps(client | {"address": cluster.address}))

    has_spark = importlib.util.find_spec("pyspark") is not None
    runnable = [(language, code) for language, code in snippets(page) if has_spark or "pyspark" not in code]
    # Snippets in one language that follow each other share their variables.
    for language, group in itertools.groupby(runnable, key=lambda snippet: snippet[0]):
        run_snippet(language, "\n".join(code for _, code in group))


@each_of(PAGES)
def test_every_command_is_run_or_marked(page):
    for language, code in FENCE.findall(page.read_text()):
        assert language in ("sh", "sh no-run") or not re.search(r"^ *nearjoin ", code, re.MULTILINE), code


def anchors(page):
    headings = re.findall(r"^#+ (.+)$", FENCE.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@each_of([*PAGES, *NOTES, *JOURNAL])
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", FENCE.sub("", page.read_text())):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors(target), f"{path}#{anchor}"


def test_the_journals_index_has_every_entry():
    index = REPOSITORY / "journal/README.md"
    assert [page.name for page in JOURNAL if f"]({page.name})" not in index.read_text()] == [index.name]


def test_the_reference_names_only_options_that_exist(nearjoin):
    listing = nearjoin.run("--help").stdout
    commands = [*re.findall(r"^  (\w+) ", listing, re.MULTILINE), "cluster up"]
    helps = listing + "".join(nearjoin.run(*command.split(), "--help").stdout for command in commands)
    option = re.compile(r"--[a-z][a-z-]+")
    assert set(option.findall((DOCS / "reference.md").read_text())) <= set(option.findall(helps))


def test_every_field_of_the_report_and_every_metric_is_described(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    report = nearjoin.json("join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)
    status = cluster.status()
    described = set(re.findall(r"`(\w+)`", (DOCS / "reference.md").read_text()))
    assert {*report, *status, *status["workers"][0], *nearjoin.json("explain", *small_tables)} <= described

    def metrics():
        text = fetch(status["page_url"] + "metrics", cluster.page_token)
        return "job_id" in text and set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))

    counters = {f"nearjoin_job_{field}_total" for field in described}
    assert wait_until(metrics) <= counters | set(re.findall(r"`(\w+)`", (DOCS / "operations.md").read_text()))
