"""A frame's labels give the right rows, or a refusal whose hint does."""

from types import SimpleNamespace

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from neighbours import BASE, QUERIES, assert_nearest

import nearjoin


def wide(vectors, prefix="d"):
    return pd.DataFrame(vectors).add_prefix(prefix)


@pytest.mark.parametrize("frame", [wide, pd.DataFrame])
def test_dims_are_matched_by_name(frame):
    assert_nearest(nearjoin.join(frame(QUERIES).iloc[:, ::-1], frame(BASE)))


def test_dims_with_other_names_are_refused():
    with pytest.raises(nearjoin.InputError, match="'q0'"):
        nearjoin.join(wide(QUERIES, "q"), wide(BASE))
    assert_nearest(nearjoin.join(wide(QUERIES, "q").to_numpy(), wide(BASE)))
    assert_nearest(nearjoin.join(pd.DataFrame(QUERIES), wide(BASE)))


@pytest.mark.parametrize("label", ["id", "ID", "item_id", "itemId", "Unnamed: 0"])
def test_a_float_id_is_not_a_dim(label):
    queries, base = (wide(rows).assign(**{label: np.arange(float(len(rows)))}) for rows in (QUERIES, BASE))
    with pytest.raises(nearjoin.InputError, match=f"'{label}' of queries"):
        nearjoin.join(queries, base)
    queries, base = (frame.astype({label: "int64"}).set_index(label)[::-1] for frame in (queries, base))
    assert_nearest(nearjoin.join(queries, base, id_column=label))


def test_a_dim_may_have_a_name_like_an_id():
    assert_nearest(nearjoin.join(QUERIES, wide(BASE).rename(columns={"d0": "price_index", "d1": "humid"})))


@pytest.mark.parametrize(
    "frame", [wide, lambda rows: pd.Series(list(rows)), lambda rows: pd.DataFrame({"vector": list(rows)})]
)
def test_an_index_with_no_name_is_not_dropped(frame):
    base = frame(BASE)[::-1]
    with pytest.raises(nearjoin.InputError, match=r"base\.rename_axis"):
        nearjoin.join(QUERIES, base)
    assert_nearest(nearjoin.join(QUERIES, base.rename_axis("id")))
    assert_nearest(nearjoin.join(QUERIES, base, row_ids=True), base=BASE[::-1])


def test_an_index_with_another_name_is_offered():
    with pytest.raises(nearjoin.InputError, match='id_column with one of "sku"'):
        nearjoin.join(QUERIES, wide(BASE).rename_axis("sku"))


def test_a_slice_keeps_its_ids_under_exclude_self():
    rows = pd.DataFrame(BASE).rename_axis("id")
    found = nearjoin.join(rows.iloc[100:103], rows, 2, exclude_self=True).to_numpy()
    with_self = nearjoin.join(BASE[100:103], BASE, 3).to_numpy()
    assert found.query_ids.tolist() == with_self.base_ids[:, 0].tolist() == [100, 101, 102]
    assert found.base_ids.tolist() == with_self.base_ids[:, 1:].tolist()


def test_two_columns_of_one_name_are_refused():
    base = pd.DataFrame({"id": range(len(BASE)), "vector": list(BASE), "other": list(-BASE)})
    with pytest.raises(nearjoin.InputError, match="several columns"):
        nearjoin.join(QUERIES, base.rename(columns={"other": "vector"}))


def test_one_vector_is_not_a_series_of_them():
    with pytest.raises(nearjoin.InputError, match="of queries has type"):
        nearjoin.join(pd.Series(QUERIES[0]), pd.Series(QUERIES[1]))


@pytest.mark.parametrize("cells", [[1, "a"], [2**70, 1], [object(), None], [[1], ["a"]], [1j, 2j]])
def test_a_column_that_arrow_cannot_hold_matters_only_if_it_is_read(cells):
    base = pd.DataFrame({"id": range(len(BASE)), "embedding": list(BASE), "note": cells * (len(BASE) // 2)})
    assert_nearest(nearjoin.join(QUERIES, base))
    for option in ({"base_columns": ["NOTE"]}, {"base_where": "note IS NULL"}, {"base_id_column": "note"}):
        with pytest.raises(nearjoin.InputError, match="base cannot be read"):
            nearjoin.join(QUERIES, base, **option)


def test_vectors_that_arrow_cannot_hold_are_not_passed_over():
    base = pd.DataFrame({"id": range(len(BASE)), "text": [*BASE[1:].tolist(), "n/a"], "image": list(BASE)})
    with pytest.raises(nearjoin.InputError, match="base cannot be read"):
        nearjoin.join(QUERIES, base)


@pytest.mark.parametrize("library", ["pandas", "polars", "arrow", "duckdb"])
def test_keywords_name_fields_of_structs(library):
    cells = [{"key": 10 + row, "emb": [1.0, row], "shop": {"mcc": row % 2}} for row in range(4)]
    rows = pa.table({"item": cells})
    frame = {
        "pandas": pa.Table.to_pandas,
        "polars": pl.from_arrow,
        "arrow": pa.table,
        "duckdb": duckdb.from_arrow,
    }
    names = {"id_column": "item.key", "vector_column": "item.emb", "match_on": "item.shop.mcc"}
    table = frame[library](rows)
    found = nearjoin.join(table, table, exclude_self=True, base_columns="item.shop.mcc", **names).to_arrow()
    pairs = found.sort_by("query_id").select(["base_id", "base_item_shop_mcc"]).to_pydict()
    assert pairs == {"base_id": [12, 13, 10, 11], "base_item_shop_mcc": [0, 1, 0, 1]}


class LabelledMatrix(SimpleNamespace):
    """Another library's table, which NumPy can turn into a matrix."""

    def __array__(self, *_, **__):
        return BASE


@pytest.mark.parametrize(
    "base",
    [
        LabelledMatrix(columns=wide(BASE).columns, index=wide(BASE).index),
        LabelledMatrix(colnames=list(wide(BASE))),
        LabelledMatrix(indexes={"id": range(7, 7 + len(BASE))}),
        list(wide(BASE).itertuples(index=False)),
        [*map(pd.Series, BASE[:-1]), pd.Series(BASE[-1])[::-1]],
    ],
    ids=["as Dask's", "as Astropy's", "as xarray's", "named tuples", "series"],
)
def test_labels_are_never_dropped_for_a_matrix(base):
    with pytest.raises(nearjoin.InputError, match="base has labelled columns or rows"):
        nearjoin.join(QUERIES, base)


def test_a_matrix_without_labels_is_read():
    for base in LabelledMatrix(indexes={}), list(map(pd.Series, BASE)):
        assert_nearest(nearjoin.join(QUERIES, base))


def test_sparse_columns_are_read():
    base = np.maximum(BASE, 0)
    frame = wide(base).astype(pd.SparseDtype("float32", 0))
    for each in frame, frame.astype({"d0": "float64", "d1": "Float32"}).rename_axis("id"):
        assert_nearest(nearjoin.join(QUERIES, each), base=base)
    ids = pd.arrays.SparseArray(np.arange(len(BASE)))
    assert_nearest(nearjoin.join(QUERIES, pd.DataFrame({"id": ids, "vector": list(BASE)})))


@pytest.mark.parametrize("form", [list, np.array])
def test_an_empty_array_makes_no_floats_of_a_column_of_ids(form):
    seen = pd.Series([np.array([]), form([2**60 + 1])], dtype=object)
    queries = pd.DataFrame({"id": [0, 1], "vector": list(QUERIES[:2]), "seen": seen})
    found = nearjoin.join(queries, BASE, 1, query_columns="seen").to_arrow().sort_by("query_id")
    assert found["query_seen"].to_pylist() == [[], [2**60 + 1]]


def test_a_field_that_arrow_cannot_hold_matters_only_if_it_is_read():
    notes = [{"stars": row, "shop": {"mcc": 7, "year": year}} for row, year in enumerate([2020, "unknown"])]
    base = pd.DataFrame({"id": [0, 1], "vector": list(BASE[:2]), "notes": notes})
    found = nearjoin.join(QUERIES[:1], base, base_where="notes.stars > 0", base_columns="notes.shop.mcc")
    assert found.to_arrow().select([2, 4]).to_pylist() == [{"base_id": 1, "base_notes_shop_mcc": 7}]
    for name in "notes", "notes.shop", "notes.shop.year":
        with pytest.raises(nearjoin.InputError, match="base cannot be read"):
            nearjoin.join(QUERIES, base, base_where="notes.stars > 0", base_columns=name)


def test_a_warning_names_no_list_of_skipped_rows_that_is_gone(tmp_path, caplog):
    for out in None, tmp_path / "out":
        caplog.clear()
        nearjoin.join(QUERIES, np.where(BASE > 3, np.nan, BASE), invalid="skip", out=out)
        assert "invalid rows" in caplog.text
        assert ("listed in" in caplog.text) == (out is not None)


def test_a_missing_packed_vector_may_be_pandas_nan():
    bits = np.array([[1], [3]], np.uint8)
    base = pd.DataFrame({"id": range(3)}).merge(
        pd.DataFrame({"id": [0, 2], "vector": list(bits)}), how="left"
    )
    found = nearjoin.join(bits[:1], base, vector_type="bits", metric="hamming", invalid="skip")
    assert found.to_arrow()["base_id"].to_pylist() == [0, 2]


def test_an_id_of_bytes_hides_no_mix_of_bit_patterns_and_floats():
    rows = [np.array([0.5, 2], np.float32), np.array([16256, 16384], np.uint16)]
    base = pd.DataFrame({"key": [b"a" * 16, b"b" * 16], "emb": rows})
    with pytest.raises(nearjoin.InputError, match="rows of integers beside rows of floats"):
        nearjoin.join([[1.0, 2.0]], base, vector_type="bfloat16", base_id_column="key")


@pytest.mark.xfail(strict=True, raises=nearjoin.InputError, reason="any list is checked if none is named")
def test_lists_beside_packed_vectors_may_mix_their_types():
    base = pd.DataFrame({"id": [0, 1], "emb": [b"\x01", b"\x03"], "tokens": [np.array([7], np.int32), [9]]})
    found = nearjoin.join(np.array([[3]], np.uint8), base, vector_type="bits", metric="hamming")
    assert found.to_arrow()["base_id"].to_pylist() == [1, 0]


def test_a_list_of_text_hides_no_mix_of_16_bit_rows():
    base = pd.DataFrame({"id": [0, 1], "emb": [np.array([7, 9], np.uint16), [0, 0]], "tags": [["a"]] * 2})
    with pytest.raises(nearjoin.InputError, match="rows of integers beside"):
        nearjoin.join([[1.0, 2.0]], base)
