"""An index keeps similar rows together. Its build and its joins keep within --memory if those are long."""

import re

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import USAGE, peak_mib
from oracle import brute_force, make_table, read_rows, read_table
from peaks import noise, run_within, texts

TOPICS = 40
QUERIES = make_table(5 * noise(TOPICS, 32)[:6] + noise(6, 32, seed=9))
APPROX = ["--approx", "--nprobe", 1000]


def by_topic(rows, long_bytes, seed=0, topics=TOPICS):
    """Rows in random order. Those of the first topic have long text."""
    topic = np.random.default_rng(seed).integers(topics, size=rows)
    vectors = 5 * noise(TOPICS, 32)[topic] + noise(rows, 32, seed + 1)
    ids = np.arange(rows) + seed * 1_000_000
    return make_table(vectors, ids, text=texts(np.where(topic == 0, long_bytes, 10)))


def add(folder, name, table, group_rows=5000):
    (folder / "base").mkdir(exist_ok=True)
    pages = {"compression": "zstd", "use_dictionary": False, "write_batch_size": 8}
    pq.write_table(table, folder / "base" / f"{name}.parquet", row_group_size=group_rows, **pages)


def index_of(folder):
    return ["index", "--base", folder / "base", "--out", folder / "index", "--base-columns", "text"]


def join_of(folder):
    pq.write_table(QUERIES, folder / "queries.parquet")
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base", "--index", folder / "index"]
    return ["join", *tables, "--out", folder / "out", "--base-columns", "text", "-k", 3]


def assert_exact(folder, base):
    assert read_rows(folder / "out") == brute_force(QUERIES, base, 3, base_columns=["text"])


def files_of(folder):
    return set(DeltaTable(folder / "index").file_uris())


def test_a_build_a_refresh_and_joins(nearjoin, tmp_path):
    first, second = by_topic(200_000, 40_000), by_topic(2000, 40_000, seed=1)
    add(tmp_path, "a", first)
    run_within(nearjoin, 250, *index_of(tmp_path), "--threads", 2)
    before = files_of(tmp_path)

    add(tmp_path, "b", second)
    run_within(nearjoin, 250, *index_of(tmp_path), "--threads", 2)

    assert len(before & files_of(tmp_path)) > len(before) / 2
    for method in [APPROX, ["--stripe-by", "lists"]]:
        run_within(nearjoin, 250, *join_of(tmp_path), *method, "--threads", 2)
        assert_exact(tmp_path, pa.concat_tables([first, second]))


def test_a_refresh_that_brings_the_long_rows(nearjoin, tmp_path):
    first, second = by_topic(400_000, 500), by_topic(150_000, 8000, seed=1, topics=10)
    add(tmp_path, "a", first)
    run_within(nearjoin, 220, *index_of(tmp_path), "--threads", 2)
    add(tmp_path, "b", second)
    # The first keeps the runs, and the second finds them too large.
    for _ in range(2):
        run_within(nearjoin, 220, *index_of(tmp_path), "--threads", 2)
        ids = read_table(tmp_path / "index")["id"]
        assert np.array_equal(np.sort(ids), np.r_[first["id"], second["id"]])


def test_a_filter_that_keeps_only_the_long_rows(nearjoin, tmp_path):
    is_long = np.random.default_rng(0).integers(40, size=400_000) == 0
    base = make_table(noise(len(is_long), 32), text=texts(np.where(is_long, 30_000, 10)), is_long=is_long)
    add(tmp_path, "a", base)
    options = ["--base-where", "is_long", "--threads", 2]
    run_within(nearjoin, 200, *index_of(tmp_path), *options)

    for method in [APPROX, ["--stripe-by", "lists"]]:
        run_within(nearjoin, 200, *join_of(tmp_path), *method, *options)
        assert_exact(tmp_path, base.filter(is_long))


def test_a_refresh_keeps_the_files_of_an_index_with_one_huge_value(nearjoin, tmp_path):
    add(tmp_path, "a", make_table(noise(200_000, 32), text=["x" * 10_000_000, *["short"] * 199_999]))
    nearjoin.run(*index_of(tmp_path))
    before = files_of(tmp_path)
    for _ in range(2):
        nearjoin.run(*index_of(tmp_path))
        assert files_of(tmp_path) == before


def test_a_refresh_needs_no_room_for_a_huge_value_that_has_left(nearjoin, tmp_path):
    add(tmp_path, "a", make_table(noise(1, 32, seed=5), [-1], text=["x" * 60_000_000]))
    add(tmp_path, "b", make_table(noise(1_000_000, 32), text=["x"] * 1_000_000))
    index = [*index_of(tmp_path), "--threads", 2, "--lists", 64]
    nearjoin.run(*index)
    (tmp_path / "base/a.parquet").unlink()
    run_within(nearjoin, 200, *index)
    assert DeltaTable(tmp_path / "index").count() == 1_000_000


def test_runs_that_long_rows_have_swollen_are_cut_again_once(nearjoin, tmp_path):
    def refreshed():
        nearjoin.run(*index_of(tmp_path), "--threads", 2)
        return files_of(tmp_path)

    add(tmp_path, "a", by_topic(200_000, 10))
    built = refreshed()
    add(tmp_path, "b", make_table(noise(1, 32, seed=5), [-1], text=["x" * 20_000_000]))

    swollen, cut = refreshed(), refreshed()

    assert built <= swollen
    assert not cut & swollen
    assert refreshed() == cut


@pytest.mark.parametrize(("stripe_by", "mebibytes"), [("lists", 350), ("chunks", 520)])
def test_a_deal_by_weight_changes_no_row(nearjoin, start_cluster, tmp_path, stripe_by, mebibytes):
    base = by_topic(200_000, 60_000)
    add(tmp_path, "a", base)
    nearjoin.run(*index_of(tmp_path), "--threads", 2)
    cluster = start_cluster(3, "--threads", 1, "--memory", f"{mebibytes}M")
    layout = ["--stripe-by", stripe_by, "--stripes", 3, "--copies", 1, "--min-workers", 3]

    nearjoin.run(*join_of(tmp_path), *APPROX, *layout, "--cluster", cluster.file)

    assert_exact(tmp_path, base)
    assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= mebibytes


def test_a_quarter_of_the_rows_are_long_and_adjacent(nearjoin, tmp_path):
    rows = np.arange(1_000_000)
    base = make_table(noise(len(rows), 8), text=texts(np.where(rows < len(rows) // 4, 1200, 10)))
    add(tmp_path, "a", base, group_rows=len(rows))

    run_within(nearjoin, 350, *index_of(tmp_path), "--threads", 2)

    assert read_table(tmp_path / "index").sort_by("id")["text"] == base["text"]


def test_adjacent_rows_that_are_too_long_fail_the_build_before_they_are_held(nearjoin, tmp_path):
    rows = np.arange(1_000_000)
    add(tmp_path, "a", make_table(noise(len(rows), 8), text=texts(np.where(rows < 2000, 100_000, 10))))
    error = run_within(nearjoin, 200, *index_of(tmp_path), "--threads", 2, code=USAGE).stderr
    assert re.search(r"needs \d+ MiB or more to read .*a.parquet, and has \d+ MiB", error)


def test_a_build_has_room_for_duckdbs_pages(nearjoin, tmp_path):
    text = pa.array([np.random.default_rng(row).bytes(400).hex() for row in range(1000)] * 200)
    base = make_table(
        noise(len(text), 32), text=pc.binary_join_element_wise(texts(np.full(len(text), 10)), text, "")
    )
    (tmp_path / "base").mkdir()
    duckdb.connect(config={"threads": 1}).from_arrow(base).write_parquet(str(tmp_path / "base/a.parquet"))

    run_within(nearjoin, 330, *index_of(tmp_path), "--threads", 2)

    assert read_table(tmp_path / "index").sort_by("id")["text"] == base["text"]


def test_a_narrower_filter_on_long_text_that_the_join_does_not_carry(nearjoin, tmp_path):
    base = make_table(noise(30_000, 128), text=texts(np.full(30_000, 8000)))
    add(tmp_path, "a", base, group_rows=500)
    nearjoin.run(*index_of(tmp_path), "--memory", "2G")
    join = [word for word in join_of(tmp_path) if word not in ("--base-columns", "text")]
    pq.write_table(queries := make_table(noise(20, 128, seed=1)), tmp_path / "queries.parquet")
    run_within(nearjoin, 256, *join, "--base-where", "text IS NOT NULL", "--threads", 1)
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 3)


def test_a_join_after_all_rows_of_a_large_run_have_moved(nearjoin, tmp_path):
    add(tmp_path, "a", base := make_table(noise(3_000_000, 8)), group_rows=100_000)
    index = [*index_of(tmp_path)[:-2], "--runs", 1, "--lists", 50, "--memory", "6G"]
    nearjoin.run(*index)
    (tmp_path / "base/a.parquet").rename(tmp_path / "base/b.parquet")
    assert nearjoin.json(*index)["kept_rows"] == len(base)
    join = [word for word in join_of(tmp_path) if word not in ("--base-columns", "text")]
    pq.write_table(base[:1000], tmp_path / "queries.parquet")
    run_within(nearjoin, 256, *join, "--approx", "--nprobe", 3, "--threads", 4)
    assert [row[2] for row in read_rows(tmp_path / "out") if row[1] == 1] == list(range(1000))


@pytest.mark.parametrize(("mebibytes", "must_fit"), [(20, True), (30, False), (45, False)])
def test_an_index_with_one_huge_value(nearjoin, tmp_path, mebibytes, must_fit):
    text = ["x"] * 100_000
    text[500] = np.random.default_rng(0).bytes(mebibytes << 19).hex()
    (tmp_path / "base").mkdir()
    index = ["index", "--base", tmp_path / "base", "--base-columns", "text", "--out", tmp_path / "index"]
    # The second file makes a refresh.
    for number, rows in enumerate([100_000, 30_000]):
        base = make_table(noise(rows, 32, seed=number), text=text[:rows])
        pq.write_table(base, tmp_path / f"base/{number}.parquet", row_group_size=10_000, use_dictionary=False)
        run = run_within(nearjoin, 300 + 100 * number, *index, "--threads", 2, "--lists", 64, code=None)
        assert run.returncode == 0 or (not must_fit and "does not fit: it needs" in run.stderr), run.stderr
