"""Seeded properties: a copy has its source's mask, values and element type, or the call is refused."""

import array
import collections
import datetime
import decimal
import sqlite3

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import sqlalchemy
from neighbours import BASE, QUERIES, assert_nearest

import nearjoin

ROWS, DIMS = 12, 8
INTEGERS = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"]
PLAIN = [*INTEGERS, "bool", "float32", "float64", "M8[us]", "m8[ms]", "str", "bytes", "date", "decimal"]


def draw(random, kind):
    """A series with no missing value. Its values repeat, and reach the ends of their type."""
    picks = random.integers(0, 4, ROWS)
    if kind in INTEGERS:
        return pd.Series(np.array([0, 7, np.iinfo(kind).min, np.iinfo(kind).max], kind)[picks])
    objects = {
        "str": ["", "a", "nan", "é"],
        "bytes": [b"", b"a", b"\0", b"\xff"],
        "date": [datetime.date(2027, 1, day) for day in range(1, 5)],
        "decimal": [decimal.Decimal(number) / 4 for number in range(4)],
    }
    if kind in objects:
        return pd.Series([objects[kind][pick] for pick in picks], dtype=object)
    return pd.Series((picks / 2 if "float" in kind else picks).astype(kind))


def sparse(values, missing, fill):
    is_stored = ~missing if pd.isna(fill) else (values != fill).to_numpy()
    places = pd.arrays.SparseArray(is_stored, fill_value=False).sp_index
    kind = pd.SparseDtype(values.dtype, fill)
    return pd.arrays.SparseArray(values.to_numpy()[is_stored], sparse_index=places, dtype=kind)


def objects(values, missing, absent):
    return pd.Series(
        [absent if gone else value for value, gone in zip(values.array, missing, strict=True)], dtype=object
    )


HOLDERS = {
    "plain": lambda values, missing: values,
    "nullable": lambda values, missing: values.convert_dtypes(convert_integer=values.dtype.kind != "f").mask(
        missing
    ),
    "arrow": lambda values, missing: pd.arrays.ArrowExtensionArray(pa.array(values, mask=missing)),
    "categories": lambda values, missing: values.astype("category").mask(missing),
    "sparse with NaN": lambda values, missing: sparse(values, missing, np.nan),
    "sparse with NA": lambda values, missing: sparse(values, missing, pd.NA),
    "sparse with a value": lambda values, missing: sparse(values, missing, values[0]),
    "objects with None": lambda values, missing: objects(values, missing, None),
    "objects with NaN": lambda values, missing: objects(values, missing, np.nan),
    "objects with NA": lambda values, missing: objects(values, missing, pd.NA),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("holder", HOLDERS)
def test_a_column_keeps_its_missing_values_and_its_others(holder, seed):
    random = np.random.default_rng(seed)
    sources, frame = {}, pd.DataFrame({"id": range(ROWS), "vector": list(BASE[:ROWS])})
    for number, kind in enumerate(PLAIN):
        if holder in ("sparse with NaN", "sparse with NA") and "8[" in kind:
            continue  # pandas gives times no other missing value than NaT.
        sources[name := f"c{number}"] = draw(random, kind)
        frame[name] = HOLDERS[holder](sources[name], random.random(ROWS) < [0.3, 0.8, 0][seed])
    found = nearjoin.join(frame, BASE[:1], query_columns=list(sources)).to_arrow().sort_by("query_id")
    for name, values in sources.items():
        expected = pa.array(values, mask=np.asarray(frame[name].isna(), bool))
        assert found[f"query_{name}"].to_pylist() == expected.to_pylist(), frame[name].dtype
        if values.dtype.kind in "iubf" and expected.null_count < ROWS:
            assert np.dtype(found[f"query_{name}"].type.to_pandas_dtype()).kind == values.dtype.kind


ROW_FORMS = {
    "array": lambda row: row,
    "scalars": list,
    "batch of one": lambda row: row[None],
    "buffer": lambda row: array.array(row.dtype.char, row),
    "polars": pl.Series,
    "series": pd.Series,
}
ODD_ROWS = {
    "masked": lambda dtype: np.ma.masked_all(DIMS, dtype),
    "partly masked": lambda dtype: np.ma.array(np.ones(DIMS, dtype), mask=np.arange(DIMS) == 0),
    "masked scalars": lambda dtype: [np.ma.masked, *np.ones(DIMS - 1, dtype)],
    "masked floats": lambda dtype: np.ma.masked_all(DIMS),
    "zeros": lambda dtype: np.zeros(DIMS, dtype),
    "a list of zeros": lambda dtype: [0] * DIMS,
    "wide zeros": lambda dtype: np.zeros(DIMS, np.int32),
    "signed zeros": lambda dtype: np.zeros(DIMS, np.int8),
    "NaN": lambda dtype: [np.nan] * DIMS,
}
TABLES = {
    "list": list,
    "series": lambda rows: pd.Series(rows, dtype=object),
    "frame": lambda rows: pd.DataFrame({"id": range(len(rows)), "embedding": pd.Series(rows, dtype=object)}),
}
ELEMENTS = [("uint16", None), ("int16", None), ("uint16", "bfloat16"), ("int16", "int16"), ("int8", None)]


def pairs_unless_refused(base, vector_type):
    try:
        result = nearjoin.join(QUERIES[:3, :DIMS], base, 2 * ROWS, vector_type=vector_type, invalid="skip")
    except nearjoin.InputError:
        return None
    rows = result.to_arrow().to_pylist()
    return {(row["query_id"], row["base_id"], row["score"]) for row in rows if row["base_id"] < ROWS}


@pytest.mark.parametrize(("dtype", "vector_type"), ELEMENTS)
def test_a_stand_in_for_a_missing_row_changes_the_meaning_of_no_other(dtype, vector_type):
    random = np.random.default_rng(ELEMENTS.index((dtype, vector_type)))
    matrix = (BASE[:ROWS, :DIMS].copy().view(np.uint32) >> 16).astype(dtype)
    expected = pairs_unless_refused(matrix, vector_type)
    assert (expected is None) == (vector_type is None and dtype != "int8")
    masked = np.ma.concatenate([matrix, ODD_ROWS["masked"](dtype)[None]])
    assert pairs_unless_refused(masked, vector_type) == expected
    for odd, odd_row in ODD_ROWS.items():
        for table, make in TABLES.items():
            form = random.choice(list(ROW_FORMS))
            last = [odd_row(dtype)] if form == "batch of one" else odd_row(dtype)
            found = pairs_unless_refused(make([*map(ROW_FORMS[form], matrix), last]), vector_type)
            may_be_refused = odd not in ("masked", "partly masked", "zeros") or table != "list"
            assert found == expected or (found is None and may_be_refused), (odd, table, form)


def rows_of_sqlite():
    connection = sqlite3.connect(":memory:")
    connection.row_factory = sqlite3.Row
    rows = connection.execute("SELECT 500.0 id, 1.0 x, 0.0 y").fetchall()
    connection.close()
    return rows


def rows_of_sqlalchemy():
    with sqlalchemy.create_engine("sqlite://", poolclass=sqlalchemy.NullPool).connect() as connection:
        return connection.execute(sqlalchemy.text("SELECT 500.0 id, 1.0 x, 0.0 y")).all()


class UnknownRow(list):
    pass


RECORD = pd.DataFrame({"id": [500.0], "x": [1.0], "y": [0.0]})
LABELLED = {
    "sqlite": rows_of_sqlite,
    "SQLAlchemy": rows_of_sqlalchemy,
    "named tuples": lambda: list(RECORD.itertuples(index=False)),
    "records": lambda: list(RECORD.to_records(index=False)),
    "series": lambda: [RECORD.iloc[0]],
    "frames": lambda: [RECORD],
    "a subclass": lambda: [UnknownRow([500.0, 1.0, 0.0])],
    "another sequence": lambda: [collections.UserList([500.0, 1.0, 0.0])],
    "sets": lambda: [{500.0, 1.0, 0.0}],
    "batches of one": lambda: [list(RECORD.itertuples(index=False))],
}


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize("rows", LABELLED)
def test_only_rows_that_are_known_to_be_bare_are_vectors(rows, table):
    cells = np.empty(2, object)
    cells[0] = cells[1] = LABELLED[rows]()[0]
    with pytest.raises(nearjoin.InputError, match="labelled" if table == "list" else "be read|no column"):
        nearjoin.join([[0.0, 1.0, 0.0]], TABLES[table](cells))


@pytest.mark.parametrize("form", [*ROW_FORMS.values(), tuple, pa.array, memoryview, np.ma.array])
def test_bare_rows_are_vectors(form):
    assert_nearest(nearjoin.join(QUERIES, [form(row) for row in BASE]))


def test_labelled_rows_may_be_carried():
    frame = pd.DataFrame({"id": [0], "vector": [BASE[0]], "place": LABELLED["named tuples"]()})
    found = nearjoin.join(frame, BASE, 1, query_columns="place").to_arrow()
    assert found["query_place"].to_pylist() == [[500, 1, 0]]


def test_each_side_of_a_self_join_has_its_vectors_checked():
    frame = pd.DataFrame({"id": [0], "vector": [[0.0, 1.0, 0.0]], "place": LABELLED["named tuples"]()})
    with pytest.raises(nearjoin.InputError, match="labelled"):
        nearjoin.join(frame, frame, base_vector_column="place")


def test_an_object_that_gives_a_masked_array_keeps_its_mask():
    class Variable:
        def __array__(self, *_, **__):
            return np.ma.masked_equal(BASE, BASE[5, 2])

    assert_nearest(nearjoin.join(QUERIES, Variable(), invalid="skip"), allowed=np.arange(len(BASE)) != 5)
