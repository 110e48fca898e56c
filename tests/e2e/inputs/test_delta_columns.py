"""Delta tables whose columns were renamed, dropped or widened, or have types that nearjoin lacks.

deltalake cannot write most of these, so their logs follow the protocol's text.
"""

import json
import shlex

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT
from oracle import brute_force, make_table, read_rows

VECTORS = np.random.default_rng(9).normal(size=(12, 4)).astype(np.float32)
QUERIES = make_table(VECTORS[:3] + 1)
FLOATS = {"type": "array", "elementType": "float"}


def declare(name, type_, number=None, physical=None):
    mapping = {
        "delta.columnMapping.id": number,
        "delta.columnMapping.physicalName": physical or f"col-{number}",
    }
    return {"name": name, "type": type_, "nullable": True, "metadata": mapping if number else {}}


def write_table(folder, fields, files, features, mode="none", partitions=()):
    """`files` pairs each file's rows with its partition values."""
    (folder / "_delta_log").mkdir(parents=True, exist_ok=True)
    protocol = {
        "minReaderVersion": 3,
        "minWriterVersion": 7,
        "readerFeatures": features,
        "writerFeatures": features,
    }
    metadata = {
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": partitions,
        "configuration": {"delta.columnMapping.mode": mode},
    }
    actions = [{"protocol": protocol}, {"metaData": metadata}]
    for number, (rows, values) in enumerate(files):
        path = folder / f"{number}.parquet"
        if not path.exists():
            pq.write_table(rows, path, store_schema=False, row_group_size=2)
        actions.append({"add": {"path": path.name, "size": path.stat().st_size, "partitionValues": values}})
    (folder / f"_delta_log/{0:020}.json").write_text("\n".join(map(json.dumps, actions)))


@pytest.fixture
def join(tmp_path):
    pq.write_table(QUERIES, tmp_path / "queries.parquet")
    return [
        "join",
        "--queries",
        tmp_path / "queries.parquet",
        "--base",
        tmp_path / "base",
        "--out",
        tmp_path / "out",
    ]


def stored(mode, number, type_, physical=None):
    """A file's field. Under `id`, its name must not matter."""
    name = f"other-{number}" if mode == "id" else physical or f"col-{number}"
    return pa.field(name, type_, metadata={"PARQUET:field_id": str(number)})


@pytest.mark.parametrize("mode", ["name", "id"])
def test_columns_are_found_by_their_mapping_at_any_depth(nearjoin, join, tmp_path, mode):
    # `price` was dropped and added again, and x and y swapped names. The first file is from before.
    def rows(first, *more):
        point = pa.struct([stored(mode, 5, pa.int32(), "x"), stored(mode, 6, pa.int32(), "y")])
        ids = range(first, first + 6)
        columns = {
            stored(mode, 3, pa.int64(), "price"): [-1] * 6,
            stored(mode, 2, pa.list_(pa.float32())): list(VECTORS[ids]),
            stored(mode, 1, pa.int64()): ids,
            stored(mode, 4, pa.list_(point)): [[(i, -i)] for i in ids],
            stored(mode, 7, pa.map_(pa.string(), point)): [[("k", (i, -i))] for i in ids],
        } | dict.fromkeys(more, ids)
        return pa.table(
            [pa.array(values, field.type) for field, values in columns.items()], pa.schema(columns.keys())
        )

    point = {"type": "struct", "fields": [declare("x", "integer", 6, "y"), declare("y", "integer", 5, "x")]}
    fields = [
        declare("id", "long", 1),
        declare("vector", FLOATS, 2),
        declare("path", {"type": "array", "elementType": point}, 4),
        declare("marks", {"type": "map", "keyType": "string", "valueType": point}, 7),
        declare("price", "long", 8),
        declare("shop", "string", 9),
    ]
    files = [(rows(0), {"col-9": "a"}), (rows(6, stored(mode, 8, pa.int64())), {"col-9": "b"})]
    write_table(tmp_path / "base", fields, files, ["columnMapping"], mode, ["shop"])

    points = [{"x": -i, "y": i} for i in range(12)]
    carried = {
        "path": [[point] for point in points],
        "marks": pa.array([[("k", point)] for point in points], pa.map_(pa.string(), pa.array(points).type)),
        "price": [None] * 6 + [*range(6, 12)],
        "shop": ["a"] * 6 + ["b"] * 6,
    }
    base = make_table(VECTORS, **carried)
    nearjoin.run(*join, "--base-columns", ",".join(carried))
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base, 20, base_columns=carried)
    nearjoin.run(*join, "--base-where", "price > 8 OR (shop = 'a' AND id < 1) OR price < 0")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base.take([0, 9, 10, 11]), 20)


def test_an_index_is_stale_once_columns_swap_names(nearjoin, join, tmp_path):
    rows = make_table(VECTORS).append_column("other", make_table(-VECTORS)["vector"])
    build = ["index", "--base", tmp_path / "base", "--out", tmp_path / "index", "--lists", 1]
    join += ["--approx", "--index", tmp_path / "index"]
    for number, physical, vectors in ((2, "vector", VECTORS), (3, "other", -VECTORS)):
        fields = [declare("id", "long", 1, "id"), declare("vector", FLOATS, number, physical)]
        write_table(tmp_path / "base", fields, [(rows, {})], ["columnMapping"], "name")
        nearjoin.run(*join, code=INPUT)
        nearjoin.run(*build)
        nearjoin.run(*join)
        assert read_rows(tmp_path / "out") == brute_force(QUERIES, make_table(vectors), 20)


def test_a_file_without_field_ids_is_refused_under_id_mapping(nearjoin, join, tmp_path):
    fields = [declare("id", "long", 1, "id"), declare("vector", FLOATS, 2, "vector")]
    write_table(tmp_path / "base", fields, [(make_table(VECTORS), {})], ["columnMapping"], "id")
    assert "field ids" in nearjoin.run(*join, code=INPUT).stderr


def test_a_type_that_nearjoin_lacks_matters_only_in_a_column_that_is_read(nearjoin, join, tmp_path):
    base = make_table(VECTORS, notes=[[{"value": b"\x0c\x07", "metadata": b"\x01\x00\x00"}]] * 12)
    notes = declare("notes", {"type": "array", "elementType": "variant"})
    fields = [declare("id", "long"), declare("vector", FLOATS), notes, declare("span", "interval day")]
    write_table(tmp_path / "base", fields, [(base, {})], ["variantType", "variantShredding-preview"])
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base, 20)
    for options in (["--base-columns", "notes"], ["--base-where", "notes IS NULL"]):
        assert 'the Delta type "variant"' in nearjoin.run(*join, *options, code=INPUT).stderr


def test_widened_columns_have_their_new_types(nearjoin, join, tmp_path):
    numbers = pa.array(range(12), pa.int32())
    base = make_table(VECTORS, numbers, price=numbers, weight=numbers)
    fields = [declare("id", "long"), declare("vector", FLOATS | {"elementType": "double"})]
    fields += [declare("price", "decimal(12,2)"), declare("weight", "double")]
    write_table(tmp_path / "base", fields, [(base, {})], ["typeWidening"])
    nearjoin.run(*join, "--base-columns", "price,weight", "--base-where", "price > 4.5 AND weight < 7.5")
    assert read_rows(tmp_path / "out") == brute_force(
        QUERIES, base[5:8], 20, base_columns=["price", "weight"]
    )


@pytest.mark.parametrize("mode", ["none", "name"])
def test_a_structs_fields_are_found_in_any_letter_case(nearjoin, join, tmp_path, mode):
    def field(name, type_, number):
        return declare(name, type_, number if mode == "name" else None, physical=name)

    item = {"type": "struct", "fields": [field("Price", "long", 4), field("Added", "long", 5)]}
    fields = [field("id", "long", 1), field("vector", FLOATS, 2)]
    fields.append(field("Items", {"type": "array", "elementType": item}, 3))
    rows = make_table(VECTORS, items=[[{"price": row}] for row in range(len(VECTORS))])
    write_table(tmp_path / "base", fields, [(rows, {})], ["columnMapping"] * (mode == "name"), mode)
    nearjoin.run(*join[:-1], tmp_path / "out.parquet", "--base-columns", "Items")
    result = pq.read_table(tmp_path / "out.parquet").to_pydict()
    assert result["base_Items"] == [[{"Price": row, "Added": None}] for row in result["base_id"]]


@pytest.mark.parametrize("mode", ["none", "name"])
@pytest.mark.parametrize(
    ("declared", "spelled", "is_found"),
    [("é", "É", True), ("Цена", "цена", True), ("ΟΔΟΣ", "οδος", True), ("Maße", "Masse", False)],
)
def test_letter_case_is_ignored_in_every_script(nearjoin, join, tmp_path, mode, declared, spelled, is_found):
    def field(name, type_, number):
        return declare(name, type_, number if mode == "name" else None, physical=name)

    item = {"type": "struct", "fields": [field(declared, "long", 5)]}
    fields = [field("id", "long", 1), field("vector", FLOATS, 2)]
    fields += [field(declared, "long", 3), field("item", item, 4)]
    numbers = range(len(VECTORS))
    rows = make_table(VECTORS, item=[{spelled: row} for row in numbers], **{spelled: list(numbers)})
    write_table(tmp_path / "base", fields, [(rows, {})], ["columnMapping"] * (mode == "name"), mode)
    nearjoin.run(*join[:-1], tmp_path / "out.parquet", "--base-columns", f"{declared},item")
    result = pq.read_table(tmp_path / "out.parquet").to_pydict()
    expected = [row if is_found else None for row in result["base_id"]]
    assert result[f"base_{declared}"] == expected
    assert result["base_item"] == [{declared: value} for value in expected]


@pytest.mark.parametrize("partitions", [[], ["price"]])
def test_a_column_takes_no_values_from_its_twin_in_another_case(nearjoin, join, tmp_path, partitions):
    first = make_table(VECTORS[:6], price=[1] * 6)
    second = make_table(VECTORS[6:], range(6, 12), price=[2] * 6, Price=[3] * 6)
    write_deltalake(tmp_path / "base", first, partition_by=partitions)
    write_deltalake(tmp_path / "base", second, partition_by=partitions, mode="append", schema_mode="merge")
    base = pa.concat_tables([first, second], promote_options="default")

    nearjoin.run(*join, "-k", 12, "--base-columns", "Price")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base, 12, base_columns=["Price"])
    nearjoin.run(*join, "-k", 12, "--base-where", "Price IS NULL")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, first, 12)


@pytest.mark.parametrize("files", [2, 60])
@pytest.mark.parametrize(("small", "capital"), ["nN", "δΔ"])
def test_two_partitions_may_be_twins(nearjoin, start_cluster, join, tmp_path, small, capital, files):
    """With 60 files, workers open a listing that was stored."""
    rows = np.arange(60)
    base = make_table(np.tile(VECTORS, (5, 1)), **{small: rows % 2, capital: rows % files + 10})
    write_deltalake(tmp_path / "base", base, partition_by=[small, capital])
    options = ["--base-columns", small, "--base-where", f'"{small}" = 1', "--cluster", start_cluster(1).file]
    nearjoin.run(*join, *options)
    assert read_rows(tmp_path / "out") == brute_force(
        QUERIES, base.filter(rows % 2 == 1), 20, base_columns=[small]
    )


def test_a_plain_folder_keeps_the_cases_of_other_scripts_apart(nearjoin, join, tmp_path):
    rows = np.arange(len(VECTORS))
    base = make_table(VECTORS, δ=rows % 2, Δ=rows)
    pq.write_to_dataset(base, tmp_path / "base", partition_cols=["δ"])
    nearjoin.run(*join, "--base-where", '"δ" = 1')
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base.filter(rows % 2 == 1), 20)


def test_an_index_is_not_asked_to_carry_both_twins(nearjoin, join, tmp_path):
    write_deltalake(tmp_path / "base", make_table(VECTORS, n=[1] * 12, N=[2] * 12))
    nearjoin.run("index", "--base", tmp_path / "base", "--base-columns", "n", "--out", tmp_path / "index")
    refusal = nearjoin.run(*join, "--index", tmp_path / "index", "--base-columns", "N", code=None)
    nearjoin.run(*shlex.split(refusal.stderr.partition("with: nearjoin")[2]))
    nearjoin.run(*join, "--index", tmp_path / "index-2", "--base-columns", "N")


@pytest.mark.parametrize("mode", ["name", "id"])
def test_fields_are_found_by_their_mapping_and_an_index_follows_them(nearjoin, join, tmp_path, mode):
    def rows(first, **more):
        ids = range(first, first + 6)
        fields = {
            stored(mode, 2, pa.int64()): ids,
            stored(mode, 3, pa.list_(pa.float32())): list(VECTORS[ids]),
            stored(mode, 4, pa.int64(), "price"): [-id_ for id_ in ids],
        } | {stored(mode, number, pa.int64()): ids for number in more.values()}
        item = pa.StructArray.from_arrays(
            [pa.array(v, f.type) for f, v in fields.items()], fields=list(fields)
        )
        return pa.table([item], pa.schema([stored(mode, 1, item.type)]))

    def write(*more):
        item = [declare("key", "long", 2), declare("emb", FLOATS, 3), declare("odd", "variant", 9), *more]
        files = [(rows(0), {}), (rows(6, price=5), {})]
        fields = [declare("item", {"type": "struct", "fields": item}, 1)]
        write_table(tmp_path / "base", fields, files, ["columnMapping"], mode)

    names = [
        "--base-id-column",
        "item.key",
        "--base-vector-column",
        "item.emb",
        "--base-columns",
        "item.price",
    ]
    by_index = [*join, *names, "--index", tmp_path / "index", "--approx", "--nprobe", 99]
    write(declare("price", "long", 4, "price"))
    nearjoin.run("index", "--base", tmp_path / "base", "--out", tmp_path / "index", *names)
    write(declare("price", "long", 4, "price"), declare("added", "long", 5))
    nearjoin.run(*by_index)
    base = make_table(VECTORS, old=range(0, -12, -1), new=[None] * 6 + [*range(6, 12)])
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base, 20, base_columns=["old"])

    write(declare("cost", "long", 4, "price"), declare("price", "long", 5))
    assert "renamed or replaced" in nearjoin.run(*by_index, code=None).stderr
    nearjoin.run(*join, *names, "--base-where", "item.cost < -3")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base.slice(4), 20, base_columns=["new"])
