"""A few seeds of the fault test, and proof that its checker catches a doctored record."""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from tests.e2e.harness import REPOSITORY
from tests.e2e.oracle import brute_force, brute_force_dedup, make_table
from tests.faults import inventory, record, storage
from tests.faults.promises import PROMISES, judge
from tests.faults.recipes import Recipe, Tables, make_recipes
from tests.faults.references import FIND_FLAWS, dedup_flaws

OUT, DAYS, FILE = "s3://bucket/out", "s3://bucket/days", "s3://bucket/one.parquet"


@pytest.mark.parametrize("seed", range(4))
def test_a_seed_keeps_every_promise(seed, tmp_path):
    words = ["run", "--first", str(seed), "--seeds", "1", "--dir", tmp_path / "run"]
    assert subprocess.run([sys.executable, "-m", "tests.faults", *words], cwd=REPOSITORY).returncode == 0


def call(command, job, at, exit_code, state, **reply):
    reply |= {"state": state, "submitted_us": ord(job), "result_rows": 10, "method": "exact"}
    words = [command, "--cluster", "c", *["--detach"] * (state == "queued")]
    return record.Call(job, words, at, at + 1, exit_code, reply)


def sound_events():
    """Job a is superseded, b and c commit, d is cancelled, and e loses its input.

    Jobs p, q and r each replace a partition, s is withdrawn, and x and y write one file.
    """
    named = {"exit_code": 3, "message": "base/0.parquet was changed"}
    return {
        "plain": record.Reference("plain", "exact", 10, "plain rows", []),
        "options": record.Reference("options", "exact", 10, "other rows", []),
        **{job: record.Job(job, "options" if job == "c" else "plain", OUT) for job in "abcde"},
        "no table yet": record.Read(OUT, True, 0, 1),
        "a killed": record.Call("a", ["join", "--cluster", "c"], 0, 1, None, {}),
        "b accepted": call("join", "b", 1, 0, "queued"),
        "b ends": call("wait", "b", 3, 0, "committed", version=0),
        "b read": record.Read(OUT, False, 5, 6, 0, 10, "plain rows"),
        "c killed": record.Call("c", ["join", "--cluster", "c"], 6, 7, None, {}),
        "c ends": call("join", "c", 7, 0, "committed", version=1),
        "c read": record.Read(OUT, False, 9, 10, 1, 10, "other rows"),
        "poll": record.Read(OUT, True, 11, 12, 1, 10, "other rows"),
        "clean": record.Call("", ["clean", "--out", OUT, "--retention", "0s"], 8, 9, 0, {}),
        "before clean": record.Inventory(OUT, 6, 7, 0, {}),
        "after clean": record.Inventory(OUT, 9, 10, 1, {"0": "a part"}),
        "cleaned read": record.Read(OUT, True, 7, 9, 0, error="FileNotFoundError: a part"),
        "store dies": record.Fault(record.KILL_STORE, "", 12.5),
        "store returns": record.Fault(record.STORE_RETURNS, "", 14),
        "outage": record.Read(OUT, True, 12, 13, error="OSError: error sending request"),
        "a ends": call("join", "a", 13, 6, "superseded"),
        "d cancel": call("cancel", "d", 14, 0, "cancelled"),
        "read-only": record.Fault(record.STATE_READ_ONLY, "", 14),
        "e refused": record.Call(
            "e", ["join", "--cluster", "c"], 14, 15, 3, {}, "plan.json: Read-only file system"
        ),
        "writable": record.Fault(record.STATE_WRITABLE, "", 15),
        "overwrite": record.Overwrite("e", "base/0.parquet"),
        "e ends": call("wait", "e", 15, 3, "failed", error=named),
        "b again": call("status", "b", 20, 0, "committed", version=0),
        "history": record.History(OUT, ["b", "c"]),
        **{
            job: record.Job(job, "options" if job == "q" else "plain", DAYS, partition=day)
            for job, day in ("q1", "p2", "r1")
        },
        "q ends": call("join", "q", 21, 0, "committed", version=0, workers=4),
        "p ends": call(
            "join", "p", 22, 0, "committed", version=1, sat_out=[{"worker": "w", "cause": "keys"}]
        ),
        "r ends": call("join", "r", 23, 0, "committed", version=2),
        "q read": record.Read(DAYS, False, 25, 26, 0, 10, "1:other rows"),
        "p read": record.Read(DAYS, False, 25, 26, 1, 20, "1:other rows,2:plain rows"),
        "r read": record.Read(DAYS, False, 25, 26, 2, 20, "1:plain rows,2:plain rows"),
        "withdrawal read": record.Read(DAYS, False, 25, 26, 3, 20, "1:plain rows,2:plain rows"),
        "s": record.Job("s", "plain", DAYS, partition="1"),
        "s cancel": call("cancel", "s", 24, 0, "cancelled"),
        "days": record.History(DAYS, ["q", "p", "r", record.NO_JOB], ["s"]),
        **{job: record.Job(job, recipe, FILE) for job, recipe in (("x", "plain"), ("y", "options"))},
        "x ends": call("join", "x", 30, 0, "committed", version=None),
        "x read": record.Read(FILE, True, 32, 33, None, 10, "plain rows"),
        "y ends": call("join", "y", 34, 0, "committed", version=None),
        "y read": record.Read(FILE, True, 36, 37, None, 10, "other rows"),
        "bad worker": record.BadWorker("w"),
        "fleet": record.WholeFleet("q", 4),
        "order": record.InOrder("b", "c"),
        "secrets": record.SecretSearch(5, []),
    }


def change(name, **fields):
    return lambda events: events.update({name: replace(events[name], **fields)})


def answer(name, **reply):
    return lambda events: events[name].reply.update(reply)


def add(event):
    return lambda events: events.update(added=event)


def drop(name):
    return lambda events: events.pop(name)


DOCTORED = {
    "undisturbed_equals_brute_force": [change("plain", flaws=["a wrong score"])],
    "finished_jobs_equal_the_undisturbed": [
        change("b read", digest="other rows"),
        drop("b read"),
        change("p read", rows=10, digest="2:plain rows"),
    ],
    "reports_are_true": [answer("c ends", result_rows=9), answer("c ends", method="approx")],
    "readers_see_whole_versions": [
        change("poll", digest="half of each"),
        change("poll", version=2),
        change("outage", error="FileNotFoundError: a part"),
        change("store dies", start=13.5),
        change("withdrawal read", rows=10, digest="2:plain rows"),
        change("cleaned read", error="ArrowInvalid: a damaged part"),
    ],
    "retained_versions_are_whole": [
        change("before clean", latest=1, lacking={"0": "a part"}),
        change("after clean", lacking={"1": "a part"}),
        change("clean", words=["clean", "--out", OUT, "--retention", "1d"]),
        add(record.Inventory(OUT, 40, 41, 2, {"1": "a part"})),
        add(record.Inventory(DAYS, 40, 41, 3, {"0": "a part"})),
    ],
    "one_file_is_whole_and_never_older": [
        change("y read", digest="plain rows"),
        change("y read", digest=""),
        change("x read", digest="other rows"),
    ],
    "commits_are_visible_and_last": [
        change("poll", version=0, digest="plain rows"),
        change("poll", version=None),
    ],
    "each_committed_job_is_one_version": [
        change("history", jobs=jobs) for jobs in (["b"], ["b", "c", "c"], ["b", "c", "d"], ["b", "c", "z"])
    ],
    "each_version_without_a_job_has_a_cause": [
        change("days", withdrawn=["r"]),
        change("days", withdrawn=["d"]),
        change("days", withdrawn=[]),
        change("days", jobs=["q", "p", "r", record.NO_JOB, record.NO_JOB], withdrawn=["s", "s"]),
    ],
    "an_older_job_never_replaces_a_newer": [
        answer("c ends", submitted_us=1),
        answer("a ends", submitted_us=1000),
        answer("r ends", submitted_us=1),
        change("order", earlier="c", later="b"),
    ],
    "turns_follow_acceptance": [drop("a killed"), answer("y ends", submitted_us=1)],
    "one_id_is_one_job_with_one_outcome": [
        answer("b again", submitted_us=1),
        answer("b again", version=1),
        answer("b again", state="cancelled"),
    ],
    "accepted_jobs_are_never_forgotten": [change("b again", exit_code=2, reply={})],
    "faults_only_delay_jobs": [
        drop("overwrite"),
        drop("a ends"),
        change("d cancel", words=["status"]),
    ],
    "an_overwritten_input_is_named_or_unused": [change("overwrite", file="base/1.parquet")],
    "clients_ride_through_faults": [
        change("c killed", exit_code=4),
        change("c killed", exit_code=4, words=["join"]),
        change("c killed", exit_code=-11),
        change("c killed", end=190),
        change("a ends", exit_code=0),
        change("e refused", start=17, end=18),
    ],
    "bad_workers_are_named": [change("bad worker", address="v")],
    "jobs_are_planned_for_all_workers": [answer("q ends", workers=1)],
    "nodes_do_not_crash": [add(record.Crash("worker-0", ""))],
    "secrets_stay_secret": [change("secrets", found_in=["node.log"])],
    "the_run_is_complete": [drop("history"), lambda events: events.clear()],
}


def test_a_sound_record_tests_and_keeps_every_promise(tmp_path):
    recorder = record.Recorder(tmp_path / "record")
    for event in sound_events().values():
        recorder.add(event)
    verdict = judge(record.Record.load(tmp_path / "record"))
    assert verdict.broken == {}
    assert set(verdict.cases) == set(DOCTORED) == {promise.__name__ for promise in PROMISES}


@pytest.mark.parametrize("promise", DOCTORED)
def test_a_doctored_record_breaks_its_promise(promise):
    for number, doctor in enumerate(DOCTORED[promise]):
        events = sound_events()
        doctor(events)
        assert promise in judge(record.Record(list(events.values()))).broken, number


def test_an_inventory_names_each_version_that_lacks_a_file(tmp_path):
    for mode in ("append", "append", "overwrite"):
        write_deltalake(tmp_path, pa.table({"id": [1]}), mode=mode)
    assert inventory.take(str(tmp_path)).lacking == {}
    (first,) = map(Path, storage.open_table(str(tmp_path), 0).file_uris())
    first.unlink()
    look = inventory.take(str(tmp_path))
    assert (look.latest, look.lacking) == (2, {"0": first.name, "1": first.name})


@pytest.mark.parametrize("method", ["exact", "approx"])
def test_one_wrong_row_is_a_flaw_and_changes_the_digest(method):
    tables = Tables(0, 1)
    recipe = make_recipes(0, "inputs", tables)["approx"]
    queries = tables.queries.slice(0, 5)
    rows = brute_force(queries, tables.base, **recipe.oracle)

    def table_of(rows):
        return pa.table(list(zip(*rows, strict=True)), ["query_id", "rank", "base_id", "score"])

    assert not list(FIND_FLAWS[method](recipe, queries, tables.base, table_of(rows)))
    assert storage.digest(table_of(rows[::-1])) == storage.digest(table_of(rows))
    *others, last = rows
    one_bit_off = (*last[:3], float(np.nextafter(last[3], 0)))
    for wrong in (others, [*rows, last], [*others, one_bit_off]):
        assert list(FIND_FLAWS[method](recipe, queries, tables.base, table_of(wrong)))
        assert storage.digest(table_of(wrong)) != storage.digest(table_of(rows))


def test_an_approximate_row_that_should_have_been_skipped_is_a_flaw():
    tables = Tables(0, 1)
    recipe = make_recipes(0, "inputs", tables)["approx"]
    queries = tables.queries.slice(0, 5)
    rows = brute_force(queries, tables.base, **recipe.oracle)
    result = pa.table(list(zip(*rows, strict=True)), ["query_id", "rank", "base_id", "score"])
    excluding = replace(recipe, oracle=recipe.oracle | {"exclude": {(rows[0][0], rows[0][2])}})
    assert len(list(FIND_FLAWS["approx"](excluding, queries, tables.base, result))) == 1


def test_an_approximate_deduplication_may_only_miss_a_match_or_take_a_worse_one():
    table = make_table([(0.0, 0.0), (0.5, 0.0), (0.75, 0.0), (1.0, 0.0), (-9.0, 0.0), (0.0, 0.0)])
    oracle = {"metric": "l2", "threshold": 1}
    recipe = Recipe("approx-dedup", "dedup", "", "", ["--approx"], oracle=oracle)
    rows = brute_force_dedup(table, **oracle)

    def is_flawed(row):
        changed = [row if row[0] == each[0] else each for each in rows]
        result = pa.table(list(zip(*changed, strict=True)), ["id", "keep", "duplicate_of", "score"])
        return bool(list(dedup_flaws(recipe, table, table, result)))

    assert not any(map(is_flawed, [(2, False, 1, 0.25), (2, False, 0, 0.75), (2, True, None, None)]))
    wrong = [
        (2, False, 3, 0.25),
        (2, False, 0, 0.5),
        (2, False, 2, 0.0),
        (2, False, 77, 0.5),
        (2, True, 1, 0.25),
    ]
    assert all(map(is_flawed, [*wrong, (2, False, None, None), (4, False, 0, 9.0), (5, True, None, None)]))
