"""Fields of structs, wherever a column is named. Each join must equal one on flat columns."""

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, read_table, write_arrow, write_inputs

IN_STRUCTS = ["--id-column", "item.key", "--vector-column", "item.model.embedding"]
CARRIED = ["shop.mcc", "shop.place.town", "shop.place", "shop.tags"]
OPTIONS = [
    (["--base-columns", ",".join(CARRIED)], {"base_columns": CARRIED}),
    (["--query-columns", "SHOP.Mcc"], {"query_columns": ["shop.mcc"]}),
    (["--match-on", "shop.place.town"], {"match_on": ["shop.place.town"]}),
    (["--differ-on", "shop.mcc=shop.mcc"], {"differ_on": ["shop.mcc"]}),
    (["--distinct-on", "shop.mcc"], {"distinct_on": ["shop.mcc"]}),
    (
        ["--where", 'base.shop.mcc > query."shop".`mcc` + 1'],
        {
            "where": lambda q, b, _: (
                None not in (q["shop.mcc"], b["shop.mcc"]) and b["shop.mcc"] > q["shop.mcc"] + 1
            )
        },
    ),
    (
        ["--base-where", "shop.place IS NULL OR shop.tags IS NULL OR \"shop.place.town\" = 'b'"],
        {"where": lambda _, b, __: None in (b["shop.place"], b["shop.tags"]) or b["shop.place.town"] == "b"},
    ),
]


def with_nulls(rng, **fields):
    """The values under a null are not null, as Arrow allows."""
    arrays = [pa.array(values) for values in fields.values()]
    return pa.StructArray.from_arrays(arrays, list(fields), mask=pa.array(rng.random(len(arrays[0])) < 0.2))


def value_at(cell, steps):
    return value_at(cell[steps[0]], steps[1:]) if steps and cell is not None else cell


def tables(rows, seed, first_id=0):
    """One with structs, and the same with flat columns."""
    rng = np.random.default_rng(seed)
    plain = make_table(rng.normal(size=(rows, 6)).astype(np.float32), np.arange(rows) + first_id)
    shop = with_nulls(
        rng,
        note=["unread"] * rows,
        mcc=pa.array(rng.integers(6, size=rows), mask=rng.random(rows) < 0.1),
        place=with_nulls(rng, town=rng.choice(list("abc"), rows), zip=rng.integers(99, size=rows)),
        tags=[[None, [], ["x"], ["y", None]][kind] for kind in rng.integers(4, size=rows)],
    )
    model = pa.table({"name": ["m"] * rows, "embedding": plain["vector"]}).to_struct_array()
    item = pa.table({"model": model, "key": plain["id"]}).to_struct_array()
    for name in CARRIED:
        plain = plain.append_column(
            name, [[value_at(cell, name.split(".")[1:]) for cell in shop.to_pylist()]]
        )
    return pa.table({"shop": shop, "item": item}), plain


def write_duckdb(table, path):
    duckdb.from_arrow(table).write_parquet(str(path))


WRITERS = {
    "parquet": lambda table, path: pq.write_table(table, path, row_group_size=90),
    "small pages": lambda table, path: pq.write_table(
        table, path, data_page_size=1, write_batch_size=7, data_page_version="2.0", store_schema=False
    ),
    "arrow": lambda table, path: write_arrow(table, path),
    "lz4": lambda table, path: write_arrow(table, path, "lz4"),
    "delta": lambda table, path: write_deltalake(path, table),
    "polars": lambda table, path: pl.from_arrow(table).write_parquet(path, row_group_size=3),
    "duckdb": write_duckdb,
}


@pytest.fixture
def join(tmp_path):
    return ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", tmp_path / "out"]


@pytest.mark.parametrize("writer", WRITERS)
def test_fields_serve_every_option(nearjoin, cluster, join, tmp_path, writer):
    (queries, flat_queries), (base, flat_base) = tables(30, 1), tables(300, 2)
    WRITERS[writer](queries, tmp_path / "queries")
    WRITERS[writer](base, tmp_path / "base")
    spread = ["--cluster", cluster.file, "--stripes", 3, "--block-rows", 11]
    for number, (words, meaning) in enumerate(OPTIONS):
        nearjoin.run(*join, *IN_STRUCTS, "-k", 7, *words, *(spread if (number + len(writer)) % 2 else []))
        assert read_rows(tmp_path / "out") == brute_force(flat_queries, flat_base, 7, **meaning), words
        nearjoin.run("verify", *join[1:], *IN_STRUCTS, "-k", 7, *words)


@pytest.mark.parametrize("writer", WRITERS)
def test_a_vector_under_a_null_is_invalid(nearjoin, join, tmp_path, writer):
    flat = make_table(np.random.default_rng(0).normal(size=(90, 4)).astype(np.float32))
    features = with_nulls(
        np.random.default_rng(1), embedding=flat["vector"].combine_chunks().cast(pa.list_(pa.float32()))
    )
    pq.write_table(flat, tmp_path / "queries")
    WRITERS[writer](pa.table({"id": flat["id"], "features": features}), tmp_path / "base")
    join += ["--base-vector-column", "features.embedding", "-k", 5]
    assert "the vector is null" in nearjoin.run(*join, code=INPUT).stderr
    nearjoin.run(*join, "--invalid", "skip")
    assert read_rows(tmp_path / "out") == brute_force(flat, flat.filter(features.is_valid()), 5)


@pytest.mark.parametrize("writer", ["parquet", "polars", "duckdb", "delta"])
def test_no_writers_statistics_hide_a_null_parent(nearjoin, join, tmp_path, writer):
    flat = make_table(np.eye(9, dtype=np.float32))
    shop = with_nulls(np.random.default_rng(0), mcc=[5] * 9)
    pq.write_table(flat, tmp_path / "queries")
    WRITERS[writer](flat.append_column("shop", shop), tmp_path / "base")
    for condition, passes in {"shop.mcc IS NULL": shop.is_null(), "shop.mcc = 5": shop.is_valid()}.items():
        nearjoin.run(*join, "-k", 9, "--base-where", condition)
        assert read_rows(tmp_path / "out") == brute_force(flat, flat.filter(passes), 9)


def test_only_named_fields_and_matching_row_groups_are_read(nearjoin, join, tmp_path):
    (queries, flat_queries), (base, flat_base) = tables(5, 1), tables(300, 2)
    pq.write_table(queries, tmp_path / "queries")
    pq.write_table(base, tmp_path / "base", row_group_size=100)
    footer, data = pq.read_metadata(tmp_path / "base"), bytearray((tmp_path / "base").read_bytes())
    for group in range(3):
        for chunk in map(footer.row_group(group).column, range(footer.num_columns)):
            if group != 1 or not chunk.path_in_schema.startswith(("item.key", "item.model.emb", "shop.mcc")):
                start = chunk.dictionary_page_offset or chunk.data_page_offset
                data[start : start + chunk.total_compressed_size] = bytes(chunk.total_compressed_size)
    (tmp_path / "base").write_bytes(data)
    nearjoin.run(
        *join, *IN_STRUCTS, "--base-columns", "shop.mcc", "--base-where", "item.key BETWEEN 100 AND 199"
    )
    expected = brute_force(flat_queries, flat_base.slice(100, 100), 20, base_columns=["shop.mcc"])
    assert read_rows(tmp_path / "out") == expected


def test_a_column_with_a_dot_wins_and_names_may_not_clash(nearjoin, join, tmp_path):
    inner = [{"b": 1, "c": 2, "d": {"e": 3}, "d.e": 4}]
    table = make_table(np.ones((1, 2)), a=inner, a_c=[5], **{"a.b": [6], "x.y": [{"z": 7}]})
    for name in ("queries", "base"):
        pq.write_table(table, tmp_path / name)
    nearjoin.run(*join, "--base-columns", "a.b,a.c,a.d.e,x.y.z", "--base-where", "a.b = 6")
    carried = read_table(tmp_path / "out").select(range(4, 8)).to_pylist()
    assert carried == [{"base_a.b": 6, "base_a_c": 2, "base_a_d_e": 4, "base_x_y_z": 7}]
    assert (
        "two columns named 'base_a_c'" in nearjoin.run(*join, "--base-columns", "a_c,a.c", code=USAGE).stderr
    )


@pytest.mark.parametrize("writer", ["parquet", "delta"])
def test_quoted_steps_never_give_a_column_with_a_dot(nearjoin, join, tmp_path, writer):
    table = make_table(np.ones((1, 2)), a=[{"b": 1, "c": 2, "d": {"e": 3}, "d.e": 4}], **{"a.b": [5]})
    for name in ("queries", "base"):
        WRITERS[writer](table, tmp_path / name)
    for option, side in (("--base-where", ""), ("--where", "base."), ("--where", "query.")):
        nearjoin.run(*join, option, f'{side}"a.b" = 5 AND {side}"a"."c" = 2 AND {side}a."d.e" = 4')
        assert len(read_rows(tmp_path / "out")) == 1
        for name in ('"a"."b"', 'a."b"', "`a`.b", 'a."d".e'):
            refusal = nearjoin.run(*join, option, f"{side}{name} > 0", code=USAGE)
            assert "has the dot in its own name" in refusal.stderr


@pytest.mark.parametrize("writer", ["parquet", "delta"])
def test_a_wrong_name_gets_the_choices(nearjoin, join, tmp_path, writer):
    for name in ("queries", "base"):
        WRITERS[writer](tables(9, 1)[0], tmp_path / name)
    of_shop = "'shop.note', 'shop.mcc', 'shop.place', 'shop.tags'"
    for words, choices in [
        ([*IN_STRUCTS, "--base-columns", "shop.mc"], of_shop),
        ([*IN_STRUCTS, "--base-where", "shop.mc = 1"], of_shop),
        ([*IN_STRUCTS, "--where", "base.shop.place.city = 'a'"], "'shop.place.town', 'shop.place.zip'"),
        ([*IN_STRUCTS, "--match-on", "shop.mcc.code"], "'shop.mcc' has type 'int64', and only a struct has"),
        ([*IN_STRUCTS, "--distinct-on", "store.mcc"], "its columns are 'shop', 'item'"),
        (["--vector-column", "item.model.embedding", "--id-column", "item.id"], "'item.model', 'item.key'"),
        (["--vector-column", "item.model.embedding"], "one of 'item.key'"),
        (["--vector-column", "item.embedding"], "'item.model', 'item.key'"),
        (["--vector-column", "item"], "one of 'item.model.embedding'"),
        ([], "one of 'item.model.embedding'"),
    ]:
        assert choices.replace("'", '"') in nearjoin.run(*join, *words, code=INPUT).stderr


def write_files(folder, *columns):
    """Each file has one row, whose id is the file's number."""
    folder.mkdir()
    for number, own in enumerate(columns):
        pq.write_table(make_table(np.ones((1, 2)), [number], **own), folder / f"{number}.parquet")


def test_a_file_that_lacks_a_field_has_nulls(nearjoin, join, tmp_path):
    write_files(tmp_path / "queries", {})
    write_files(
        tmp_path / "base", {}, {"a": [None]}, {"a": [{"c": 1}]}, {"a": [{"b": 2}]}, {"A": [{"B": 2.5}]}
    )
    nearjoin.run(*join, "--base-columns", "a.b")
    assert [row[4] for row in read_rows(tmp_path / "out")] == [None, None, None, 2, 2.5]
    assert read_table(tmp_path / "out").column_names[4] == "base_a_b"
    nearjoin.run(*join, "--base-where", "a.b IS NULL OR a.b > 2")
    assert [row[2] for row in read_rows(tmp_path / "out")] == [0, 1, 2, 4]


@pytest.mark.parametrize("other", [{"a.b": [1]}, {"a": ["text"]}, {"a": [{"b": 1, "B": 2}]}], ids=str)
def test_files_must_agree_on_what_a_name_is(nearjoin, join, tmp_path, other):
    write_files(tmp_path / "queries", {})
    write_files(tmp_path / "base", {"a": [{"B": 1}]}, other)
    assert (
        'unclear which column is "a.b"' in nearjoin.run(*join, "--base-where", "a.b = 1", code=INPUT).stderr
    )


def test_a_delta_tables_schema_decides_for_its_older_files(nearjoin, join, tmp_path):
    write_files(tmp_path / "queries", {})
    write_deltalake(tmp_path / "base", make_table(np.ones((1, 2)), [0], a=[{"b": 1}]))
    index = ["--index", tmp_path / "index", "--approx", "--base-columns", "a.b"]
    nearjoin.run("index", "--base", tmp_path / "base", "--out", tmp_path / "index", "--base-columns", "a.b")
    later = make_table(np.ones((1, 2)), [1], a=[{"b": 2, "c": 3}], **{"a.b": [4]})
    write_deltalake(tmp_path / "base", later, mode="append", schema_mode="merge")
    nearjoin.run(*join, "--base-columns", "a.b,a.c")
    assert [row[4:] for row in read_rows(tmp_path / "out")] == [(None, None), (4, 3)]
    nearjoin.run("index", "--base", tmp_path / "base", "--out", tmp_path / "index", "--base-columns", "a.b")
    nearjoin.run(*join, *index)
    assert [row[4] for row in read_rows(tmp_path / "out")] == [None, 4]


@pytest.mark.parametrize("is_delta", [False, True])
def test_an_index_of_fields_is_refreshed_and_narrowed(nearjoin, join, tmp_path, is_delta):
    queries, flat_queries = tables(20, 1)
    pq.write_table(queries, tmp_path / "queries")
    (tmp_path / "base").mkdir()
    index = ["index", "--base", tmp_path / "base", "--out", tmp_path / "index", *IN_STRUCTS, "--lists", 4]
    join += [*IN_STRUCTS, "--index", tmp_path / "index", "--approx", "--nprobe", 4, "-k", 5]
    nights = []
    for night in range(2):
        base, flat = tables(300, night, first_id=300 * night)
        nights.append(flat)
        if is_delta:
            write_deltalake(tmp_path / "base", base, mode="append")
        else:
            pq.write_table(base, tmp_path / "base" / f"{night}.parquet")
        nearjoin.run(*index, "--base-columns", "shop.mcc,shop.tags")
        words = ["--base-columns", "shop.tags", "--base-where", "shop.mcc = 2"]
        nearjoin.run(*join, *words)
        meaning = {"base_columns": ["shop.tags"], "where": lambda _, row, __: row["shop.mcc"] == 2}
        assert read_rows(tmp_path / "out") == brute_force(
            flat_queries, pa.concat_tables(nights), 5, **meaning
        )
        assert read_table(tmp_path / "out").column_names[4] == "base_shop_tags"
    nearjoin.run("explain", *join[1:], *words)


def in_structs(table, depth, nullable):
    """Each struct has a field of a dictionary and one of views before the next."""
    others = {"kind": pa.array(["k"] * len(table)).dictionary_encode()}
    others["view"] = pa.array(["longer than twelve bytes"] * len(table), pa.string_view())
    for _ in range(depth):
        table = pa.table({**others, **dict(zip(table.column_names, table.columns, strict=True))})
        fields = [field.with_nullable(nullable) for field in table.schema]
        inner = pa.StructArray.from_arrays(
            [column.combine_chunks() for column in table.columns], fields=fields
        )
        table = pa.table({"s": inner})
    return table


@pytest.mark.parametrize("writer", ["parquet", "arrow", "lz4"])
@pytest.mark.parametrize(("depth", "nullable"), [(1, False), (2, True), (20, True)])
def test_fields_of_every_type_are_read_as_columns_are(nearjoin, join, tmp_path, writer, depth, nullable):
    vectors = np.random.default_rng(0).normal(size=(90, 4)).astype(np.float32)
    sparse = {
        "type": pa.int8(),
        "size": pa.int32(),
        "indices": pa.list_(pa.int32()),
        "values": pa.list_(pa.float64()),
    }
    forms = {
        "fixed": make_table(vectors)["vector"],
        "shaped": [[row] for row in vectors],
        "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(vectors),
        "spark": pa.array([(0, 4, [0, 1, 2, 3], row.tolist()) for row in vectors], pa.struct(sparse)),
        "packed": [row.tobytes() for row in vectors],
    }
    carried = {
        "word": pa.array(list("abc") * 30).dictionary_encode(),
        "time": pa.array(range(90), pa.timestamp("ms", "Europe/Paris")),
        "pairs": pa.array([[("k", row)] for row in range(90)], pa.map_(pa.string(), pa.int8())),
        "points": [[{"x": row, "y": "y"}] for row in range(90)],
    }
    flat = pa.table({"id": pa.array([bytes([row] * 16) for row in range(90)], pa.uuid()), **forms, **carried})
    pq.write_table(make_table(vectors[:5]), tmp_path / "queries")
    for form in forms:
        results = []
        for table, path in ((flat, ""), (in_structs(flat, depth, nullable), "s." * depth)):
            WRITERS[writer](table, tmp_path / "base")
            words = ["--base-id-column", f"{path}id", "--base-vector-column", path + form]
            words += ["--base-columns", ",".join(path + name for name in carried)]
            words += (
                ["--vector-type", "float32", "--query-vector-column", "packed"] if form == "packed" else []
            )
            if form == "packed":
                pq.write_table(make_table(vectors, packed=forms["packed"]), tmp_path / "queries")
            nearjoin.run(*join[:-1], tmp_path / "out.parquet", *words)
            results.append(
                (read_rows(tmp_path / "out.parquet"), pq.read_schema(tmp_path / "out.parquet").types)
            )
        assert results[0] == results[1], form


def test_fields_lie_beside_a_pandas_index(nearjoin, join, tmp_path):
    nested, flat = tables(50, 1)
    frame = nested.select(["item"]).to_pandas().rename_axis("id")
    for name in ("queries", "base"):
        frame.to_parquet(tmp_path / name)
    nearjoin.run(
        *join, *IN_STRUCTS[2:], "--base-columns", "item.key", "--base-where", "item.key < 9 AND id > 2"
    )
    assert read_rows(tmp_path / "out") == brute_force(flat, flat.slice(3, 6), 20, base_columns=["id"])


def test_ids_are_positions_only_if_the_vectors_are_the_only_field(nearjoin, tmp_path):
    rows = make_table([(1.0, 0.0), (0.0, 1.0)], [7, 5])

    def join(fields, *options, **how):
        base = pa.table({"a": pa.table({"b": rows.select(fields).to_struct_array()}).to_struct_array()})
        command = write_inputs(tmp_path, rows, base)
        return nearjoin.run(*command, "-k", 1, "--base-vector-column", "a.b.vector", *options, **how)

    assert "a.b.id" in join(["id", "vector"], code=INPUT).stderr
    for arguments in [["vector"]], [["id", "vector"], "--base-row-ids"]:
        join(*arguments)
        assert [row[2] for row in read_rows(tmp_path / "out")] == [1, 0]
