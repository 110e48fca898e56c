"""Runs the `sh` and `python` snippets of the README and of each page in docs/, in order, on small tables.

A snippet that needs other machines, or that builds or benchmarks, opens its fence with `sh no-run` or
`python no-run`. Each page starts in a new folder with the tables of `write_tables`. S3 is a local server.
"""

import importlib.util
import itertools
import json
import os
import re
import subprocess
import sys
import textwrap
from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS
from minio import Minio
from oracle import make_table

FENCE = re.compile(r"^ *```(sh|python)([^\n]*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
DATE = date(2027, 1, 5)


def snippets(page):
    return [
        (language, textwrap.dedent(code))
        for language, marker, code in FENCE.findall(page.read_text())
        if marker.strip() != "no-run"
    ]


PAGES = [page for page in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))] if snippets(page)]


def sample(rows):
    ids = np.arange(rows)
    vectors = np.random.default_rng(rows).standard_normal((rows, 8), dtype="float32")
    labels = {
        "country": ["DE", "FR"],
        "lang": ["en", "de"],
        "dt": ["2027-01-04", str(DATE)],
        "sold": [False, True],
    }
    columns = {name: np.resize(values, rows) for name, values in labels.items()}
    return make_table(vectors, price=ids * 0.5, day=[DATE] * rows, **columns)


def write_tables(folder, server):
    queries, base = sample(50), sample(500)
    seen = pa.table({"query_id": np.arange(50), "base_id": np.arange(50)})
    local = {"Q": queries, "tonight": queries, "orders": queries, "users": queries, "seen": seen}
    for name, table in (local | {"B": base, "merchants": base, "items": base}).items():
        (folder / name).mkdir()
        pq.write_table(table, folder / name / "part-0.parquet")
    server.client.create_bucket(Bucket="vectors")
    for name, table in {f"transactions/{DATE}": queries, "merchants": base}.items():
        pq.write_table(table, f"vectors/{name}/part-0.parquet", filesystem=server.filesystem)


def with_small_data(code):
    return re.sub(r"(nearjoin generate .*)", lambda line: re.sub(r"-rows \w+", "-rows 500", line[0]), code)


def stays_in_its_folder(language, code):
    """A snippet that installs something, or names another host, must not run by an oversight."""
    lines = code.replace("\\\n", " ").splitlines() if language == "sh" else []
    is_known = all(re.match(r"$|#|nearjoin (?!coordinator|worker)|export PATH=", line) for line in lines)
    return is_known and not re.search(r"https?://|0\.0\.0\.0", code)


@pytest.fixture
def run_script(nearjoin, start_cluster, tmp_path):
    (folder := tmp_path / "user").mkdir()
    (programs := tmp_path / "bin").mkdir()
    (programs / "nearjoin").symlink_to(BINARY)
    with Minio(tmp_path / "minio") as server:
        write_tables(folder, server)
        cluster = start_cluster(1, "--threads", 1, "--state", "s3://vectors/state", env=server.env)
        client = json.loads((cluster.folder / "credentials/client.json").read_text())
        (folder / "client.json").write_text(json.dumps(client | {"address": cluster.address}))
        (folder / "client.json").chmod(0o600)
        nearjoin.run("join", "--queries", "Q", "--base", "B", "--out", "out", cwd=folder)
        settings = {
            "PATH": f"{programs}:{os.environ['PATH']}",
            "PYTHONPATH": str(REPOSITORY / "python"),
            "NEARJOIN_BIN": str(BINARY),
            "AWS_ALLOW_HTTP": "true",
            "SPARK_LOCAL_IP": "127.0.0.1",
            "DATE": str(DATE),
        }
        environment = os.environ | nearjoin.env | server.env | settings

        def run(*command):
            subprocess.run(command, cwd=folder, env=environment, timeout=TIMEOUT_SECONDS, check=True)

        yield run
    for left_running in folder.glob("*/cluster.json"):
        nearjoin.run("cluster", "down", "--dir", left_running.parent)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_snippets_run(page, run_script, request):
    if any("--query-where" in code for _, code in snippets(page)):
        request.applymarker(pytest.mark.xfail(reason="The commit does not yet count dropped queries."))
    has_spark = importlib.util.find_spec("pyspark") is not None  # It is too large for the environment.
    runnable = [(language, code) for language, code in snippets(page) if has_spark or "pyspark" not in code]
    # Snippets in one language that follow each other share their variables.
    for language, group in itertools.groupby(runnable, key=lambda snippet: snippet[0]):
        code = with_small_data("\n".join(code for _, code in group))
        assert stays_in_its_folder(language, code), f"mark this snippet no-run:\n{code}"
        run_script(*(["bash", "-euxo", "pipefail"] if language == "sh" else [sys.executable]), "-c", code)
