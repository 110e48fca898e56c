"""Carried columns of random nested types come back with their own rows' values, wherever a read cuts them."""

import datetime
import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from oracle import make_table

COLUMNS = 12
LEAVES = {
    pa.int32(): lambda rng: rng.randrange(-(2**31), 2**31),
    pa.int8(): lambda rng: rng.randrange(-128, 128),
    pa.float64(): lambda rng: rng.random(),
    pa.bool_(): lambda rng: rng.random() < 0.5,
    pa.string(): lambda rng: "x" * rng.randrange(4) + str(rng.randrange(1000)),
    pa.null(): lambda rng: None,
    pa.time32("ms"): lambda rng: datetime.time(rng.randrange(24), 59, 1, 1000 * rng.randrange(1000)),
    pa.time64("us"): lambda rng: datetime.time(rng.randrange(24), 0, 59, rng.randrange(10**6)),
}


def random_type(rng, depth):
    if depth == 0:
        return rng.choice(list(LEAVES))
    inner = random_type(rng, depth - 1)
    others = [(name, random_type(rng, rng.randrange(depth))) for name in "bc"[: rng.randrange(3)]]
    fixed = pa.list_(inner, rng.randrange(1, 4))
    kinds = [pa.list_(inner), pa.large_list(inner), pa.struct([("a", inner), *others])]
    return rng.choice([fixed, fixed, fixed, pa.map_(pa.string(), inner), *kinds])


def random_value(rng, type_, null_share):
    if rng.random() < null_share:
        return None
    if pa.types.is_struct(type_):
        return {field.name: random_value(rng, field.type, null_share) for field in type_}
    if pa.types.is_map(type_):
        return [(f"k{i}", random_value(rng, type_.item_type, null_share)) for i in range(rng.randrange(3))]
    if pa.types.is_nested(type_):
        length = type_.list_size if pa.types.is_fixed_size_list(type_) else rng.randrange(4)
        return [random_value(rng, type_.value_type, null_share) for _ in range(length)]
    return LEAVES[type_](rng)


def random_table(rng, rows):
    """Returns the table, and the values of its carried columns as they were drawn."""
    types = [random_type(rng, rng.randrange(1, 4)) for _ in range(COLUMNS - 1)]
    types.append(pa.list_(pa.list_(pa.int32(), 2), 3))
    values, arrays = {}, {}
    for number, type_ in enumerate(types):
        null_share = rng.choice([0, 0, 0.15])
        values[f"c{number}"] = [random_value(rng, type_, null_share) for _ in range(rows)]
        arrays[f"c{number}"] = pa.array(values[f"c{number}"], type_)
    vectors = np.random.default_rng(rng.randrange(2**32)).standard_normal((rows, 8), np.float32)
    return make_table(vectors, lot=[rng.randrange(5) for _ in range(rows)], **arrays), values


def write(rng, table, path):
    piece = rng.randrange(50, len(table))
    if rng.random() < 0.3:
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table, max_chunksize=piece)
    else:
        pq.write_table(table, path, row_group_size=piece, data_page_size=500, write_batch_size=37)


@pytest.mark.parametrize("way", ["filters", "blocks", "scratch", "index"])
@pytest.mark.parametrize("seed", range(7))
def test_random_nested_columns(nearjoin, tmp_path, seed, way):
    rng = random.Random(f"{way} {seed}")
    drawn, options = {}, []
    for side, name, rows in [("query", "queries", 300), ("base", "base", 700)]:
        table, drawn[side] = random_table(rng, rows)
        write(rng, table, tmp_path / name)
        options += [f"--{name}", tmp_path / name, f"--{side}-columns", ",".join(drawn[side])]
        if way != "blocks":
            options += [f"--{side}-where", f"id > {rng.randrange(40)} AND lot <> 2"]
    if way == "index":
        nearjoin.run("index", *options[options.index("--base") :], "--out", tmp_path / "index")
        options += ["--index", tmp_path / "index"]
    if way == "scratch":
        options += ["--force-scratch", "--scratch", tmp_path, "--scratch-size", "1G", "--passes", 2]
    if way != "filters":
        options += ["--block-rows", rng.randrange(20, 90)]
    nearjoin.run("join", *options, "-k", 3, "--out", tmp_path / "out.parquet")

    result = pq.read_table(tmp_path / "out.parquet")
    assert len(result) > 500
    for side, columns in drawn.items():
        ids = result[f"{side}_id"].to_pylist()
        for name, values in columns.items():
            column = result[f"{side}_{name}"]
            assert column.to_pylist() == [values[row] for row in ids], column.type


def test_struct_that_is_read_up_to_the_end_of_a_page(nearjoin, tmp_path):
    rows, page = 3000, 1025
    pair = pa.array([{"a": row, "b": [row]} for row in range(rows)])
    base = make_table(np.arange(rows, dtype=np.float32)[:, None] + [0, 0], pair=pair)
    pq.write_table(base, tmp_path / "base", use_dictionary=False, data_page_size=1, write_batch_size=page)
    pq.write_table(base.slice(page - 1, 1), tmp_path / "queries")
    inputs = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "--base-columns", "pair"]
    options = ["--base-where", f"id > 10 AND id < {page}", "--metric", "l2", "-k", 1]
    nearjoin.run("join", *inputs, *options, "--out", tmp_path / "out.parquet")
    assert pq.read_table(tmp_path / "out.parquet")["base_pair"].to_pylist() == [pair[page - 1].as_py()]


def test_refresh_of_an_index_with_types_that_delta_holds_as_text(nearjoin, tmp_path):
    times = [datetime.time(row % 24, 30, 0, row) for row in range(100)]
    vectors = np.random.default_rng(0).standard_normal((100, 8), np.float32)
    base = make_table(vectors, opens=times, tags=[[]] * 100)
    inputs = ["--base", tmp_path / "base", "--base-columns", "opens,tags"]
    for rows in (base, base.slice(1)):
        pq.write_table(rows, tmp_path / "base")
        nearjoin.run("index", *inputs, "--out", tmp_path / "index")
    inputs += ["--queries", tmp_path / "base", "--index", tmp_path / "index"]
    nearjoin.run("join", *inputs, "-k", 1, "--out", tmp_path / "out.parquet")
    result = pq.read_table(tmp_path / "out.parquet").sort_by("base_id").to_pydict()
    assert (result["base_opens"], result["base_tags"]) == (times[1:], [[]] * 99)
