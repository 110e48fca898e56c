"""Open bugs that share no cause with another."""

import json
import shlex
import shutil
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from harness import INPUT, USAGE
from open_bugs import ATTEMPTS, exit_code, known_issue, noise, setting_up
from oracle import make_table, read_table, write_inputs


@known_issue("an extension type comes through as the type that stores it")
def test_a_month_does_not_match_a_day_that_pandas_gives_the_same_number(nearjoin, tmp_path, trigger):
    def one_row(period):
        return make_table(noise(1, 8), when=pa.array(pd.Series([period if trigger else period.start_time])))

    with setting_up():
        join = write_inputs(
            tmp_path, one_row(pd.Period("2027-01", "M")), one_row(pd.Period("1971-11-16", "D"))
        )
        code = nearjoin.run(*join, "--match-on", "when", code=None).returncode
        assert code in (0, USAGE, INPUT)
    assert code != 0 or read_table(tmp_path / "out").num_rows == 0


@known_issue("Arrow parses the description of a tensor type by recursion, however deep it is")
def test_a_tensor_column_with_a_deeply_nested_description_crashes_nothing(nearjoin, tmp_path, trigger):
    with setting_up():
        depth = 300_000 if trigger else 1
        description = {
            "ARROW:extension:name": "arrow.fixed_shape_tensor",
            "ARROW:extension:metadata": '{"shape":' + "[" * depth + "8" + "]" * depth + "}",
        }
        rows = make_table(noise(10, 8))
        tensors = rows.schema.set(1, rows.schema.field("vector").with_metadata(description))
        join = write_inputs(tmp_path, rows, pa.table(rows.columns, schema=tensors))
        code = nearjoin.run(
            *join, code=None, launcher=["prlimit", f"--stack={8 << 20}", "--core=0"]
        ).returncode
    assert code in (0, USAGE, INPUT)


@known_issue("such a path makes a request that the leader cannot parse, and the client sends it for ever")
def test_a_submission_from_a_folder_whose_name_is_not_utf8_ends(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        folder = tmp_path / "café".encode("latin-1" if trigger else "utf-8").decode(errors="surrogateescape")
        folder.mkdir()
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        job = ["join", *small_tables, "--out", "out", "--cluster", cluster.file, "--patience", 4]
        code = exit_code(nearjoin.start(*job, cwd=folder, errors="replace"))
    assert code in (0, USAGE, INPUT)


@known_issue("each connection to the page's port takes one of 64 threads, also while it is idle")
def test_the_health_check_answers_beside_idle_connections(start_cluster, trigger):
    with setting_up():
        page = urlsplit(start_cluster(1, "--threads", 1).status()["page_url"])
    for _ in range(ATTEMPTS):
        with ExitStack() as idle:
            for _ in range(200 if trigger else 5):
                idle.enter_context(socket.create_connection((page.hostname, page.port)))
                time.sleep(0.002)  # A burst would overflow the port's backlog.
            status = None
            check = f"http://{page.netloc}/healthz"
            with suppress(OSError), build_opener(ProxyHandler({})).open(check, timeout=1) as response:
                status = response.status
        assert status == 200


@known_issue("any entry beyond a gap in the log makes the table count as damaged")
def test_a_log_entry_that_lands_after_its_table_was_dropped_spoils_no_new_table(
    nearjoin, small_tables, tmp_path, trigger
):
    """As when a write that the store first refused is delivered late."""
    with setting_up():
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        for _ in range(3):
            nearjoin.run(*join)
        entry = tmp_path / f"out/_delta_log/{2:020}.json"
        late = entry.read_bytes()
        shutil.rmtree(tmp_path / "out")
        nearjoin.run(*join)
        if trigger:
            entry.write_bytes(late)
        following = nearjoin.run(*join, code=None)
    assert following.returncode == 0, following.stderr


@known_issue("the hint names every column that the index carries")
def test_the_hint_mends_an_index_whose_carried_column_the_base_has_lost(nearjoin, tmp_path, trigger):
    with setting_up():
        base = make_table(noise(2000, 8), old=np.arange(2000))
        join = [*write_inputs(tmp_path, base[:10], base), "--index", tmp_path / "index"]
        build = ["index", "--base", tmp_path / "base.parquet", "--base-columns", "old"]
        nearjoin.run(*build, "--out", tmp_path / "index")
        pq.write_table(base.drop_columns("old") if trigger else base[1:], tmp_path / "base.parquet")
        hint = nearjoin.json(*join, code=INPUT)["error"]["hint"]
        refresh = nearjoin.run(*shlex.split(hint.split("nearjoin ", 1)[1]), code=None)
    assert refresh.returncode == 0, refresh.stderr


@known_issue("a field whose value is 0 is left out of the line")
def test_the_list_of_skipped_rows_numbers_the_first_row_of_a_file(nearjoin, tmp_path, trigger):
    with setting_up():
        row, queries = 0 if trigger else 1, noise(10, 8)
        queries[row, 0] = np.nan
        join = write_inputs(tmp_path, make_table(queries), make_table(noise(10, 8, seed=1)))
        (listing,) = Path(nearjoin.json(*join, "--invalid", "skip")["skipped_list"]).iterdir()
    assert json.loads(listing.read_text()).get("row") == row
