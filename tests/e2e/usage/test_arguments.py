"""A value on the command line means what was typed, or is refused. So is output that cannot be written."""

import re
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows
from test_help import helps

VECTORS = np.random.default_rng(0).normal(size=(30, 4))
NUMBERS = np.arange(30)
QUERIES = make_table(VECTORS[:3] + 0.1)
JOIN = ["join", "--queries", "queries.parquet", "--out", "out.parquet", "-k", 2]
OUT = Path("out.parquet")


@pytest.fixture(autouse=True)
def queries(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pq.write_table(QUERIES, "queries.parquet")


def options_with_values(nearjoin):
    for words, text in helps(nearjoin):
        for option, kind in re.findall(
            r"^ {2,12}(?:-\w, +)?(--?[a-z][a-z-]*) (?!Needs|Excludes)([A-Za-z]\S*)", text, re.M
        ):
            yield words, option, kind


def refusal(nearjoin, *arguments):
    """Adds the options that these require. The last argument keeps the command from running."""
    error = nearjoin.run(*arguments, "--stop-here", code=USAGE).stderr
    if missing := re.search(r"(\S+) is required|requires (\S+)", error):
        option = missing[1] or missing[2]
        return refusal(nearjoin, *arguments, option, *([] if option == "--approx" else ["1"]))
    return error


def test_no_option_takes_an_empty_value_or_a_number_that_is_not_decimal(nearjoin):
    Path("1").touch()
    options = list(options_with_values(nearjoin))
    assert {(("join",), "--base-version", "N"), (("worker",), "--dir", "DIR")} < set(options)
    # Commands share most of their options.
    for (option, kind), words in {(option, kind): words for words, option, kind in options}.items():
        assert f"{option}: the value is empty" in refusal(nearjoin, *words, option, ""), words
        if kind == "N":
            assert f"{option}: '0x1' is not" in refusal(nearjoin, *words, option, "0x1"), words


@pytest.mark.parametrize("arguments", [["--job-id=", "--approx"], ["--match-on", ",id"]])
def test_an_unset_variable_is_not_passed_over(nearjoin, arguments):
    assert "empty" in nearjoin.run(*JOIN, "--base", "queries.parquet", *arguments, code=USAGE).stderr


def test_leading_zeros_leave_a_number_decimal(nearjoin):
    for version in range(11):
        write_deltalake("base", make_table(VECTORS, NUMBERS + 100 * version), mode="overwrite")
    nearjoin.run(*JOIN, "--base", "base", "--base-version", "010")
    assert read_rows(OUT) == brute_force(QUERIES, make_table(VECTORS, NUMBERS + 1000), 2)
    assert nearjoin.json("files", "base", "--version", f"{10:020}")["version"] == 10
    sizes = ["--base-rows", 160, "--query-rows", 1, "--rows-per-file", 10]
    nearjoin.run("generate", "--out", "data", *sizes, "--part", "010/016")
    assert [file.name for file in Path("data/base").iterdir()] == ["part-00010.parquet"]


def test_one_tables_id_column_overrides_row_ids(nearjoin):
    pq.write_table(make_table(VECTORS, sku=NUMBERS + 500), "base.parquet")
    nearjoin.run(*JOIN, "--base", "base.parquet", "--row-ids", "--base-id-column", "sku")
    assert read_rows(OUT) == brute_force(QUERIES, make_table(VECTORS, NUMBERS + 500), 2)
    for side in ("--", "--base-"):
        nearjoin.run(*JOIN, "--base", "base.parquet", f"{side}row-ids", f"{side}id-column", "sku", code=USAGE)


@pytest.mark.parametrize("name", ["[x]", "[[xx]]", "[]"])
@pytest.mark.parametrize("joined", [False, True])
def test_square_brackets_are_part_of_a_name(nearjoin, name, joined):
    base = make_table(VECTORS, x=NUMBERS, **{"[x]": -NUMBERS} | {name: NUMBERS + 50})
    pq.write_table(base, "base.parquet")
    option = [f"--base-columns={name}"] if joined else ["--base-columns", name]
    nearjoin.run(*JOIN, "--base", "base.parquet", *option)
    assert read_rows(OUT) == brute_force(QUERIES, base, 2, base_columns=[name])


def test_a_retention_that_could_be_months_is_refused(nearjoin):
    nearjoin.run("join", "--queries", "queries.parquet", "--base", "queries.parquet", "--out", "out")
    assert "months" in nearjoin.run("clean", "--out", "out", "--retention", "6M", code=USAGE).stderr


@pytest.mark.parametrize("options", [[], ["--json"], ["--quiet"]])
def test_a_list_of_files_is_whole_or_an_error(nearjoin, options):
    assert "queries.parquet" in nearjoin.run("files", "queries.parquet", *options).stdout
    with Path("/dev/full").open("w") as full:
        run = nearjoin.run("files", "queries.parquet", *options, stdout=full, code=INPUT)
    assert "standard output" in run.stderr


def test_generate_replaces_only_its_own_files(nearjoin):
    generate = ["generate", "--out", "data", "--base-rows", 10, "--query-rows", 10]
    for seed in (1, 2):
        nearjoin.run(*generate, "--seed", seed)
    file = Path("data/base/part-00000.parquet")
    generated = pq.read_table(file)
    # As earlier versions wrote it, with no mark.
    pq.write_table(generated.replace_schema_metadata(), file)
    nearjoin.run(*generate, "--seed", 2)
    edited = generated.set_column(1, "vector", generated["vector"].take(NUMBERS[9::-1]))
    for mine in (generated.append_column("title", [NUMBERS[:10]]), edited, QUERIES):
        pq.write_table(mine, file)
        before = file.read_bytes()
        for seed in (1, 2):
            assert str(file) in nearjoin.run(*generate, "--seed", seed, code=USAGE).stderr
        assert file.read_bytes() == before


def test_more_lists_than_the_limit_are_refused(nearjoin):
    index = ["index", "--base", "queries.parquet", "--out", "index", "--lists"]
    assert "at most 1048576" in nearjoin.run(*index, 1_048_577, code=USAGE).stderr
    nearjoin.run(*index, 1_048_576)


def test_the_files_of_a_cleaned_version_are_not_listed(nearjoin):
    for _ in range(2):
        nearjoin.run("join", "--queries", "queries.parquet", "--base", "queries.parquet", "--out", "out")
    nearjoin.run("files", "out", "--version", 0)
    nearjoin.run("clean", "--out", "out", "--retention", "0s", "--delete")
    assert "has been deleted" in nearjoin.run("files", "out", "--version", 0, code=INPUT).stderr
    nearjoin.run("files", "out", "--version", 1)


def test_a_relative_path_in_a_folder_whose_name_is_not_utf8_is_refused(nearjoin, start_cluster, tmp_path):
    folder = tmp_path / "café".encode("latin-1").decode(errors="surrogateescape")
    folder.mkdir()
    queries = tmp_path / "queries.parquet"
    job = [
        "join",
        "--queries",
        queries,
        "--base",
        queries,
        "--cluster",
        start_cluster(1, "--threads", 1).file,
    ]
    assert "is not UTF-8" in nearjoin.run(*job, "--out", "out", cwd=folder, code=USAGE).stderr
    nearjoin.run(*job, "--out", tmp_path / "out", cwd=folder)


@pytest.mark.parametrize(("time", "code"), [("2m", 0), ("10s", 0), ("0.25", 0), ("6M", USAGE), ("0s", USAGE)])
def test_patience_is_a_time(nearjoin, small_tables, tmp_path, time, code):
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--patience", time, code=code)
