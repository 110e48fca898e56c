"""`digest`, `verify` and `recall` give in parts what they give whole."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE, WRONG_RESULT
from oracle import brute_force, make_table

K = 4
PARTS = 3
QUERIES = make_table(np.random.default_rng(1).normal(size=(80, 8)), [f"order-{row}" for row in range(80)])
BASE = make_table(np.tile(np.random.default_rng(2).normal(size=(350, 8)), (2, 1)))
ROWS = brute_force(QUERIES, BASE, K)


@pytest.fixture
def tables(tmp_path):
    for name, table, files in (("queries", QUERIES, 40), ("base", BASE, 7)):
        (tmp_path / name).mkdir()
        rows = len(table) // files
        for file in range(files):
            pq.write_table(table.slice(file * rows, rows), tmp_path / name / f"{file:02}.parquet")
    return ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "-k", K]


@pytest.fixture
def result(tmp_path):
    def write(rows, name="result.parquet"):
        schema = {"query_id": pa.string(), "rank": pa.int32(), "base_id": pa.int64(), "score": pa.float64()}
        table = pa.table(list(zip(*rows, strict=True)), schema=pa.schema(schema))
        pq.write_table(table, tmp_path / name, row_group_size=7)
        return tmp_path / name

    return write


@pytest.fixture
def in_parts(nearjoin, tmp_path):
    def run(*command, parts=PARTS, **how):
        files = [tmp_path / f"part-{part}.json" for part in range(parts)]
        for part, file in enumerate(files):
            file.write_text(nearjoin.run(*command, "--part", f"{part}/{parts}").stdout)
        return nearjoin.json("combine", *reversed(files), **how)

    return run


@pytest.fixture
def step(nearjoin, tmp_path):
    def run(name, *command, part=0, parts=PARTS, **how):
        options = ["--findings", tmp_path / "findings", "--step", name, "--part", f"{part}/{parts}"]
        return nearjoin.json(*command, *options, **how)

    return run


@pytest.fixture
def in_steps(nearjoin, step, tmp_path):
    """Gives the verdict together with the digest."""

    def run(*command, parts=PARTS, **how):
        for once, by_each in (("sample", "result"), ("gather", "base")):
            digest = step(once, *command, parts=parts)
            for part in range(parts):
                step(by_each, *command, part=part, parts=parts)
        return digest | nearjoin.json("combine", tmp_path / "findings", **how)

    return run


@pytest.mark.parametrize("parts", [2, 9])
@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_the_parts_of_a_right_result_add_up(nearjoin, tables, in_parts, in_steps, tmp_path, name, parts):
    out = tmp_path / name
    nearjoin.run("join", *tables, "--out", out, "--block-rows", 20)
    digest = ["digest", out, *tables[:2], "-k", K]
    whole = nearjoin.json(*digest)
    assert (whole["ok"], whole["queries"], whole["result_rows"]) == (True, len(QUERIES), len(ROWS))
    assert in_parts(*digest, parts=parts) == whole
    verdict = in_parts("verify", *tables, "--out", out, "--sample", 50, parts=parts)
    assert (verdict["sampled_queries"], verdict["base_rows"], verdict["result_rows"]) == (
        50,
        len(BASE),
        len(ROWS),
    )
    stepwise = in_steps("verify", *tables, "--out", out, "--sample", 50, parts=parts)
    assert stepwise == verdict | whole | {"step": "gather"}


def test_a_digest_keeps_its_value(nearjoin, result):
    assert (
        nearjoin.json("digest", result([("a", 1, 7, 0.5), ("a", 2, -3, 0.25)]))["digest"]
        == "1d04113f19d0097a"
    )


def with_row(place, **changes):
    row = dict(zip(("query_id", "rank", "base_id", "score"), ROWS[place], strict=True)) | changes
    return [*ROWS[:place], tuple(row.values()), *ROWS[place + 1 :]]


MISSHAPEN = {
    "a missing row": ROWS[:-1],
    "a missing query": ROWS[K:],
    "a repeated row": [*ROWS, ROWS[0]],
    "one query for another": [*ROWS[K:], *ROWS[-K:]],
    "a repeated rank": with_row(1, rank=1),
    "a rank past k": with_row(K - 1, rank=K + 1),
    "an unknown query": with_row(0, query_id="other"),
}
WRONG = {
    "another base row": with_row(5, base_id=ROWS[50][2]),
    "another score": with_row(5, score=float(np.nextafter(ROWS[5][3], 0))),
    "one base row twice": with_row(1, base_id=ROWS[0][2]),
}


@pytest.mark.parametrize("case", MISSHAPEN)
def test_a_digest_finds_a_misshapen_result(tables, result, in_parts, case):
    assert not in_parts("digest", result(MISSHAPEN[case]), *tables[:2], "-k", K, code=WRONG_RESULT)["ok"]


@pytest.mark.parametrize("options", [[], ["--approx"]])
@pytest.mark.parametrize("case", MISSHAPEN | WRONG)
def test_verify_finds_a_wrong_result(tables, result, in_parts, in_steps, case, options):
    out = result((MISSHAPEN | WRONG)[case])
    for check in (in_parts, in_steps):
        assert check("verify", *tables, "--out", out, *options, code=WRONG_RESULT)["faults"]


@pytest.mark.parametrize("case", MISSHAPEN)
def test_steps_check_the_ranks_outside_the_sample(tables, result, in_steps, case):
    verdict = in_steps("verify", *tables, "--out", result(MISSHAPEN[case]), "--sample", 0, code=WRONG_RESULT)
    assert "ranks from 1 to k" in verdict["faults"][0]


@pytest.mark.parametrize("options", [[], ["--approx"]])
def test_steps_do_not_trust_scores_that_no_row_can_beat(tables, result, in_steps, options):
    out = result([(query, rank, base, 1 - rank * 1e-9) for query, rank, base, _ in ROWS])
    assert in_steps("verify", *tables, "--out", out, *options, code=WRONG_RESULT)["fault_count"] >= len(
        QUERIES
    )


@pytest.mark.parametrize(
    "options",
    [
        "--metric l2 --query-columns kind --base-columns kind",
        "--metric dot --match-on kind",
        "--differ-on kind --approx --lists 16 --nprobe 1",
        "--min-score 0.9 --keep-unmatched",
        "--exclude pairs.parquet",
        "--exclude-self",
        "--where base.kind<query.kind --distinct-on kind",
        "--where score<0.9 --distinct-on kind --approx --lists 16 --nprobe 1",
        "--query-where kind=1 --base-where id<3",
        "--invalid skip",
        "--vector-type bits --metric hamming --use-dims 45",
    ],
)
def test_steps_give_the_verdict_of_the_whole(nearjoin, in_steps, tmp_path, monkeypatch, options):
    monkeypatch.chdir(tmp_path)
    vectors = np.random.default_rng(3).normal(size=(200, 6))
    if "skip" in options:
        vectors[::7] = np.nan
    if "bits" in options:
        vectors = (vectors * 30).astype(np.int8)
    table = make_table(vectors).append_column("kind", pa.array(np.arange(200) % 70))
    (tmp_path / "rows").mkdir()
    for file in range(2):
        pq.write_table(table.slice(file * 100, 100), f"rows/{file}.parquet")
    pq.write_table(pa.table({"query_id": table["id"], "base_id": table["id"]}), "pairs.parquet")
    job = ["--queries", "rows", "--base", "rows", "--out", "out", "-k", K, *options.split()]
    nearjoin.run("join", *job)
    whole = nearjoin.json("verify", *job)
    del whole["queries"]
    assert whole.items() <= in_steps("verify", *job).items()


@pytest.mark.parametrize("name", ["sample-0", "gather-0", "base-1"])
def test_a_flipped_bit_in_the_findings_is_named(nearjoin, tables, result, in_steps, tmp_path, name):
    in_steps("verify", *tables, "--out", result(ROWS))
    (file,) = (tmp_path / "findings").rglob(name)
    data = bytearray(file.read_bytes())
    data[data.rindex(b"0")] ^= 1
    file.write_bytes(data)
    assert f"{name} is damaged" in nearjoin.run("combine", tmp_path / "findings", code=INPUT).stderr


def test_later_steps_read_only_their_shares_and_store_little(nearjoin, tables, step, tmp_path):
    nearjoin.run("join", *tables, "--out", tmp_path / "out", "--block-rows", 20)
    verify = ["verify", *tables, "--out", tmp_path / "out", "--approx"]
    step("sample", *verify)
    (tmp_path / "out/_delta_log").rename(tmp_path / "log")
    results, queries, base = (
        sorted((tmp_path / name).rglob("*.p*[qt]")) for name in ("out", "queries", "base")
    )
    assert len(results) >= PARTS
    name_the_columns = {queries[0], base[0]}
    contents = {file: file.read_bytes() for file in results}
    for part in range(PARTS):
        for file in results:
            file.write_bytes(contents[file] if file in results[part::PARTS] else b"")
        step("result", *verify, part=part)
        for file in set(queries[part::PARTS]) - name_the_columns:
            file.unlink()
    (tmp_path / "out").rename(tmp_path / "gone")
    step("gather", *verify)
    for part in reversed(range(PARTS)):
        step("base", *verify, part=part)
        for file in set(base[part::PARTS]) - name_the_columns:
            file.unlink()
    assert nearjoin.json("combine", tmp_path / "findings")["recall"] == 1
    found = [json.loads(file.read_text())["answers"] for file in (tmp_path / "findings").glob("*/base-*")]
    assert sum(len(answer["truth"]) for part in found for answer in part if answer) == len(ROWS)


def test_steps_name_what_is_missing_and_mix_no_checks(nearjoin, tables, result, step, in_steps, tmp_path):
    verify = ["verify", *tables, "--out", result(ROWS)]

    def refusal(*command, **how):
        return step(*command, code=INPUT, **how)["error"]["message"]

    assert "the step sample" in refusal("result", *verify)
    in_steps(*verify)
    next((tmp_path / "findings").glob("*/base-1")).write_text("{")
    assert "base-1 is damaged" in nearjoin.run("combine", tmp_path / "findings", code=INPUT).stderr
    step("sample", *verify)
    assert "lacks the step gather" in nearjoin.run("combine", tmp_path / "findings", code=INPUT).stderr
    step("result", *verify, part=1)
    assert refusal("gather", *verify).endswith("lacks these parts: 0 2")
    assert "other options" in refusal("result", *verify, "--approx")
    assert "number of parts" in refusal("result", *verify, parts=2)
    step("gather", *verify, part=1, code=USAGE)
    nearjoin.run(*verify, "--step", "sample", "--findings", tmp_path / "base/checks", code=USAGE)


def test_a_part_opens_only_its_share_of_the_base(nearjoin, tables, result, tmp_path):
    verify = ["verify", *tables, "--out", result(ROWS), "--sample", 5]
    for damaged in ("base/02.parquet", "queries/01.parquet"):
        (tmp_path / damaged).write_bytes(b"PAR1 and no more")
    nearjoin.run(*verify, "--part", "1/3")
    assert "02.parquet" in nearjoin.run(*verify, "--parts", 3, "--part", 2, code=INPUT).stderr
    assert "positions" in nearjoin.run(*verify, "--row-ids", "--part", "1/3", code=USAGE).stderr


def test_checks_follow_the_filter_on_the_queries(nearjoin, tables, in_parts, tmp_path):
    out, where = tmp_path / "out", ["--query-where", "id IN ('order-3', 'order-42', 'order-79')"]
    nearjoin.run("join", *tables, "--out", out, *where)
    assert in_parts("digest", out, *tables[:2], "-k", K, *where)["queries"] == 3
    assert in_parts("verify", *tables, "--out", out, *where)["sampled_queries"] == 3


def test_recall_against_some_exact_rows(nearjoin, tables, result, in_parts, in_steps):
    """Every other query lacks its two best rows."""
    longer = brute_force(QUERIES, BASE, K + 2)
    skips = {f"order-{row}": 2 * (row % 2) for row in range(len(QUERIES))}
    rows = [(query, rank - skips[query], *match) for query, rank, *match in longer]
    out = result([row for row in rows if 1 <= row[1] <= K])
    exact = result(
        [row for row in ROWS if row[0] in ("order-1", "order-2", "order-4", "order-6")], "exact.parquet"
    )
    expected = {"recall": 14 / 16, "exact_rows": 16, "found_rows": 14}
    assert nearjoin.json("recall", out, "--exact", exact) == expected
    assert in_parts("recall", out, "--exact", exact) == expected
    assert in_parts("verify", *tables, "--out", out, "--approx")["recall"] == 0.75
    assert in_steps("verify", *tables, "--out", out, "--approx")["recall"] == 0.75


def test_combine_takes_each_part_of_one_check_once(nearjoin, result, in_parts, tmp_path):
    in_parts("digest", result(ROWS))
    first, second, third = (tmp_path / f"part-{part}.json" for part in range(PARTS))

    def refusal(*files):
        return nearjoin.run("combine", *files, code=INPUT).stderr

    assert "part 1 of 3 is missing" in refusal(first, third)
    assert "repeats" in refusal(first, second, second, third)
    assert "not the output of a part" in refusal(first, tmp_path / "result.parquet")
    third.write_text(nearjoin.run("digest", result(ROWS[1:]), "--part", "2/3").stdout)
    assert "another result" in refusal(first, second, third)
    assert "no part 3 of 3" in nearjoin.run("digest", first, "--part", "3/3", code=USAGE).stderr


def test_the_only_part_is_combined_too(nearjoin, tables, result, in_parts):
    out = result(ROWS)
    assert in_parts("digest", out, parts=1) == nearjoin.json("digest", out)
    assert in_parts("verify", *tables, "--out", out, parts=1)["ok"]
    assert not in_parts("verify", *tables, "--out", result(ROWS[1:]), parts=1, code=WRONG_RESULT)["ok"]


@pytest.mark.parametrize("command", ["digest", "verify"])
def test_a_part_may_be_laid_out_anew_but_not_rounded(nearjoin, tables, result, in_parts, tmp_path, command):
    verdict = in_parts(command, *(tables if command == "verify" else []), "--out", result(ROWS), parts=1)
    part = tmp_path / "part-0.json"
    printed = part.read_text()
    part.write_text(json.dumps(json.loads(printed), indent=2, sort_keys=True))
    assert nearjoin.json("combine", part) == verdict
    part.write_text(json.dumps(json.loads(printed, parse_int=lambda digits: int(float(digits)))))
    assert "has been changed" in nearjoin.run("combine", part, code=INPUT).stderr


@pytest.mark.parametrize("version", [{}, {"format_version": 99}], ids=["earlier", "later"])
def test_combine_refuses_another_versions_part(nearjoin, result, tmp_path, version):
    part = nearjoin.json("digest", result(ROWS), "--part", "0/1")
    part["check"].pop("format_version", None)
    part["check"] |= version
    (tmp_path / "part.json").write_text(json.dumps(part))
    assert "another version" in nearjoin.run("combine", tmp_path / "part.json", code=INPUT).stderr


@pytest.mark.parametrize(
    "option", [["--query-row-ids"], ["--invalid", "skip"]], ids=["positions", "skipping"]
)
def test_steps_miss_no_query_where_the_ids_alone_do_not_tell(nearjoin, tables, in_steps, tmp_path, option):
    vectors = np.random.default_rng(1).normal(size=(80, 8))
    vectors[3] = np.nan if "skip" in option else 1
    pq.write_table(make_table(vectors), tmp_path / "one.parquet")
    job = [
        "--queries",
        tmp_path / "one.parquet",
        *tables[2:],
        "--out",
        out := tmp_path / "out.parquet",
        *option,
    ]
    nearjoin.run("join", *job)
    assert in_steps("verify", *job)["queries"] == 80 - ("skip" in option)
    pq.write_table(pq.read_table(out, filters=[("query_id", "!=", 79)]), out)
    assert "ranks from 1 to k" in in_steps("verify", *job, "--sample", 0, code=WRONG_RESULT)["faults"][0]


def write_folders(folder, tables):
    for name, rows in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(rows, folder / name / "rows.parquet")


def test_parts_break_ties_in_the_order_of_the_paths(nearjoin, tables, in_parts, in_steps, tmp_path):
    write_folders(tmp_path, {name: BASE.append_column("source", [[name] * len(BASE)]) for name in "ab"})
    job = [*tables[:2], "--base", tmp_path / "b", tmp_path / "a", "--out", tmp_path / "out", "-k", 3]
    nearjoin.run("join", *job, "--base-columns", "source")
    for check in (in_parts, in_steps):
        assert check("verify", *job, "--base-columns", "source")["ok"]


@pytest.mark.parametrize(
    ("keys", "options"),
    [
        (["2027-01-04", "2027-01-05"], ["--where", "base.key >= query.key - INTERVAL '1' DAY"]),
        (["07", "10", "9", "x"], ["--where", "base.key <= query.key"]),
        (["2027-01-05", "2027-01-05 00:00:00", "old"], ["--base-where", "key = '2027-01-05' OR key = 'old'"]),
    ],
    ids=["a part without files", "a part with only numbers", "a filter"],
)
def test_parts_give_folders_the_types_of_the_whole(nearjoin, in_parts, in_steps, tmp_path, keys, options):
    for name, rows, own in (("queries", QUERIES, keys[:3]), ("base", BASE, keys)):
        write_folders(tmp_path / name, {f"key={key}": rows.slice(20 * n, 20) for n, key in enumerate(own)})
    job = [
        "--queries",
        tmp_path / "queries",
        "--base",
        tmp_path / "base",
        "--out",
        tmp_path / "out",
        *options,
    ]
    nearjoin.run("join", *job)
    for check in (in_parts, in_steps):
        assert check("verify", *job)["ok"]


def test_queries_in_many_files_may_have_positions_for_ids(nearjoin, tables, in_parts, in_steps, tmp_path):
    job = [*tables, "--out", tmp_path / "out", "--query-row-ids"]
    nearjoin.run("join", *job)
    for check in in_parts, in_steps:
        assert check("verify", *job, "--sample", 10)["sampled_queries"] == 10
