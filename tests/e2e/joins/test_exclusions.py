"""--exclude and --differ-on, with every kind of id and table, in every layout, and under APPROX."""

import decimal
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE, WRONG_RESULT
from oracle import brute_force, make_table, read_rows, write_inputs
from vectors import clustered

K = 5
QUERY_VECTORS, BASE_VECTORS = clustered(60, 0.1, seed=1)[0], clustered(900, 0.1, seed=2)[0]
QUERIES, BASE = make_table(QUERY_VECTORS), make_table(BASE_VECTORS)


def nearest_pairs(queries, base, count):
    """Every other of each query's nearest rows, so that every answer changes."""
    return [(row[0], row[2]) for row in brute_force(queries, base, 2 * count) if row[1] % 2 == 1]


def as_table(pairs, query_type=None, base_type=None):
    query_ids, base_ids = zip(*pairs, strict=True)
    return pa.table({"query_id": pa.array(query_ids, query_type), "base_id": pa.array(base_ids, base_type)})


def exclude(folder, table):
    pq.write_table(table, folder / "seen.parquet", row_group_size=100)
    return ["-k", K, "--exclude", folder / "seen.parquet"]


ID_KINDS = {
    "narrower": (int, pa.int64(), pa.int16()),
    "unsigned": (lambda number: 2**63 + number, pa.uint64(), pa.uint64()),
    "whole decimals": (lambda number: number - 50, pa.int64(), pa.decimal128(20, 0)),
    "huge decimals": (lambda number: decimal.Decimal(number * 2**64), pa.decimal128(38), pa.decimal128(38)),
    "strings": ("a-long-prefix-{}".format, pa.string(), pa.dictionary(pa.int32(), pa.string())),
    "bytes": (lambda number: uuid.UUID(int=number).bytes, pa.binary(16), pa.binary()),
}


@pytest.mark.parametrize("kind", ID_KINDS)
def test_ids_of_each_kind(nearjoin, tmp_path, kind):
    make_id, id_type, pair_type = ID_KINDS[kind]
    queries, base = (
        make_table(vectors, pa.array([make_id(row % 700) for row in range(len(vectors))], id_type))
        for vectors in (QUERY_VECTORS, BASE_VECTORS)
    )
    pairs = nearest_pairs(queries, base, 8)
    others = [(make_id(5000), pairs[0][1]), (None, pairs[0][1]), (pairs[0][0], None)]
    written = (2 * pairs + others)[::-1]
    np.random.default_rng(0).shuffle(written)
    join = write_inputs(tmp_path, queries, base, "out.parquet")
    nearjoin.run(*join, *exclude(tmp_path, as_table(written, pair_type, pair_type)))
    assert read_rows(tmp_path / "out.parquet") == brute_force(queries, base, K, exclude=set(pairs))


def test_minus_one_is_not_the_largest_unsigned_id(nearjoin, tmp_path):
    table = make_table([(1.0, 0.0)], pa.array([2**64 - 1], pa.uint64()))
    for pair, types in (((-1, 2**64 - 1), (None, pa.uint64())), ((2**64 - 1, -1), (pa.uint64(), None))):
        join = write_inputs(tmp_path, table, table, "out.parquet")
        assert nearjoin.json(*join, *exclude(tmp_path, as_table([pair], *types)))["result_rows"] == 1


def test_an_earlier_result_gives_the_next_neighbours(nearjoin, tmp_path):
    nearjoin.run(*write_inputs(tmp_path, QUERIES, BASE, "first"), "-k", K)
    nearjoin.run(
        *write_inputs(tmp_path, QUERIES, BASE), "-k", K, "--exclude", tmp_path / "first", "--row-ids"
    )
    later = [(query, rank - K, *rest) for query, rank, *rest in brute_force(QUERIES, BASE, 2 * K) if rank > K]
    assert read_rows(tmp_path / "out") == later
    assert str(tmp_path / "first") in str(DeltaTable(tmp_path / "out").history(1))


@pytest.mark.parametrize("form", ["arrow", "partitioned delta", "empty"])
def test_other_forms_of_table(nearjoin, tmp_path, form):
    pairs = nearest_pairs(QUERIES, BASE, 3)
    table, seen = as_table(pairs), tmp_path / "seen"
    if form == "arrow":
        with pa.ipc.new_file(seen, table.schema) as writer:
            writer.write_table(table, max_chunksize=50)
    elif form == "empty":
        pq.write_table(table.slice(0, 0), seen)
        pairs = []
    else:
        write_deltalake(seen, table, partition_by="query_id")
    nearjoin.run(*write_inputs(tmp_path, QUERIES, BASE), "-k", K, "--exclude", seen)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K, exclude=set(pairs))


def test_kept_stripes_serve_other_exclusions(nearjoin, cluster, tmp_path):
    join = [*write_inputs(tmp_path, QUERIES, BASE), "--cluster", cluster.file]
    for count in (1, 9):
        pairs = nearest_pairs(QUERIES, BASE, count)
        nearjoin.run(*join, *exclude(tmp_path, as_table(pairs)))
        assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K, exclude=set(pairs))


def test_differ_on_pairs_two_names_and_a_null_equals_nothing(nearjoin, tmp_path):
    queries = make_table([(1.0,), (1.0,)], seller=["a", None])
    base = make_table([(3.0,), (2.0,), (1.0,)], shop=["a", None, ""])
    nearjoin.run(*write_inputs(tmp_path, queries, base), "--metric", "dot", "--differ-on", "seller=shop")
    assert [(row[0], row[2]) for row in read_rows(tmp_path / "out")] == [
        (0, 1),
        (0, 2),
        (1, 0),
        (1, 1),
        (1, 2),
    ]


@pytest.mark.parametrize("probing", [["--nprobe", 1], ["--recall", 0.9]], ids=["nprobe", "recall"])
@pytest.mark.parametrize("option", ["--exclude", "--differ-on"])
def test_approx_gives_k_allowed_rows_in_every_layout(nearjoin, cluster, tmp_path, probing, option):
    """Every tenth query may not have the third of the base that is nearest to it."""
    query_vectors, base_vectors = clustered(600, 0, seed=1)[0], clustered(6000, 0, seed=2)[0]
    query_vectors[::10] = query_vectors[0] + query_vectors[::10] / 100
    nearness = base_vectors @ query_vectors[0] / np.linalg.norm(base_vectors, axis=1)
    queries = make_table(query_vectors, label=np.where(np.arange(600) % 10 == 0, 1, 2))
    base = make_table(base_vectors, label=(nearness > np.quantile(nearness, 2 / 3)).astype(int))
    barred = np.flatnonzero(base["label"])
    pairs = pa.table(
        {"query_id": np.repeat(np.arange(0, 600, 10), len(barred)), "base_id": np.tile(barred, 60)}
    )
    rule = exclude(tmp_path, pairs) if option == "--exclude" else ["-k", K, option, "label"]
    join = [*write_inputs(tmp_path, queries, base), *rule, "--approx", "--lists", 200, *probing]

    report = nearjoin.json(*join)
    rows = read_rows(tmp_path / "out")
    assert [row[:2] for row in rows] == [(query, rank + 1) for query in range(600) for rank in range(K)]
    assert not np.isin([row[2] for row in rows if row[0] % 10 == 0], barred).any()
    exact = {row[::2] for row in brute_force(queries, base, K, differ_on=["label"])}
    recall = np.mean([row[::2] in exact for row in rows])
    assert report["recall"]["mean"] <= recall + 0.05
    assert report["method"] == "approx" if "--nprobe" in probing else recall >= 0.88
    spread = ["--cluster", cluster.file, "--stripes", 4, "--block-rows", 100, "--stripe-by"]
    for layout in (["--passes", 3], [*spread, "lists"], [*spread, "chunks"]):
        nearjoin.run(*join, *layout)
        assert read_rows(tmp_path / "out") == rows


def test_an_index_must_carry_the_column_to_differ_on(nearjoin, tmp_path):
    queries, base = (table.append_column("shop", [np.arange(len(table)) % 3]) for table in (QUERIES, BASE))
    index = ["index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index", "--lists", 8]
    join = [*write_inputs(tmp_path, queries, base), "-k", K, "--differ-on", "shop"]
    join += ["--approx", "--nprobe", 8, "--index", tmp_path / "index"]
    nearjoin.run(*index)
    assert "--base-columns shop" in nearjoin.run(*join, code=INPUT).stderr
    nearjoin.run(*index, "--base-columns", "shop")
    nearjoin.run(*join, "--base-columns", "shop")
    assert read_rows(tmp_path / "out") == brute_force(
        queries, base, K, differ_on=["shop"], base_columns=["shop"]
    )


def test_verify_knows_the_pairs(nearjoin, tmp_path):
    join = write_inputs(tmp_path, QUERIES, BASE)
    rule = exclude(tmp_path, as_table(nearest_pairs(QUERIES, BASE, 2)))
    for words, code in ((rule, 0), (["-k", K], WRONG_RESULT)):
        nearjoin.run(*join, *words)
        nearjoin.run("verify", *join[1:], *rule, code=code)


@pytest.mark.parametrize(
    ("columns", "code", "cause"),
    [
        ({"user": [1], "base_id": [1]}, INPUT, 'no column "query_id"'),
        ({"query_id": [1], "item": [1]}, INPUT, 'no column "base_id"'),
        ({"query_id": ["1"], "base_id": [1]}, USAGE, "is string, but the ids of the queries are int64"),
        ({"query_id": [1.0], "base_id": [1]}, USAGE, "is double, but the ids of the queries"),
        ({"query_id": [1], "base_id": [[1]]}, USAGE, "but the ids of the base are int64"),
    ],
)
def test_other_tables_are_refused(nearjoin, tmp_path, columns, code, cause):
    join = [*write_inputs(tmp_path, QUERIES, BASE), *exclude(tmp_path, pa.table(columns))]
    assert cause in nearjoin.run(*join, code=code).stderr


@pytest.mark.parametrize("lacking", ["query_id", "base_id"])
def test_every_file_of_pairs_needs_both_columns(nearjoin, tmp_path, lacking):
    (seen := tmp_path / "seen").mkdir()
    pq.write_table(as_table([(0, 1)]), seen / "a.parquet")
    pq.write_table(as_table([(0, 2)]).rename_columns({lacking: "item"}), seen / "b.parquet")
    refusal = nearjoin.run(*write_inputs(tmp_path, QUERIES, BASE), "--exclude", seen, code=INPUT).stderr
    assert f'b.parquet has no column "{lacking}"' in refusal
