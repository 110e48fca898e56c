"""Row numbers of two tables are compared only if one table is the start of the other."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from neighbours import BASE, assert_nearest
from oracle import make_table

import nearjoin


def as_npy(matrix, path):
    np.save(path.with_suffix(".npy"), matrix)
    return path.with_suffix(".npy")


def as_url_of_columns(matrix, path):
    return as_npy(np.asfortranarray(matrix), path).as_uri()


def as_fvecs(matrix, path):
    lengths = np.full((len(matrix), 1), matrix.shape[1], "<i4").view("<f4")
    np.hstack([lengths, matrix.astype("<f4")]).tofile(path := path.with_suffix(".fvecs"))
    return path


def as_folder(matrix, path):
    path.mkdir()
    for number, part in enumerate(np.array_split(matrix, 2)):
        pq.write_table(make_table(part).select(["vector"]), path / f"{number}.parquet")
    return path


def as_tensors(matrix, path):
    return pa.table({"vector": pa.FixedShapeTensorArray.from_numpy_ndarray(matrix)})


@pytest.mark.parametrize("form", [as_npy, as_url_of_columns, as_fvecs, as_folder, as_tensors])
def test_exclude_self_needs_the_same_start(tmp_path, form):
    base = form(BASE, tmp_path / "base")
    for queries in (form(BASE[30:40], tmp_path / "middle"), BASE[30:40]):
        with pytest.raises(nearjoin.UsageError, match="row numbers"):
            nearjoin.join(queries, base, exclude_self=True, out=tmp_path / "out")
    assert not (tmp_path / "out").exists()
    result = nearjoin.join(form(BASE[:10], tmp_path / "start"), base, exclude_self=True)
    assert_nearest(result, BASE[:10], allowed=~np.eye(10, len(BASE), dtype=bool))


def test_file_urls_that_differ_after_a_hash_are_two_tables(tmp_path):
    part, base = as_npy(BASE[30:40], tmp_path / "run#1"), as_npy(BASE, tmp_path / "run#2")
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(f"file://{part}", f"file://{base}", exclude_self=True)


def test_an_empty_night_has_no_row_numbers(tmp_path):
    (tmp_path / "night").mkdir()
    (tmp_path / "night/_SUCCESS").touch()
    pq.write_table(make_table(BASE), tmp_path / "base")
    assert len(nearjoin.join(tmp_path / "night", tmp_path / "base", exclude_self=True)) == 0


def test_groups_need_one_table(cluster, tmp_path):
    part, base = as_npy(BASE[30:40], tmp_path / "part"), as_npy(BASE[[0, 1, 0]], tmp_path / "base")
    job = nearjoin.submit(part, base, out=tmp_path / "out", cluster=cluster)
    for result in (nearjoin.join(part, base), nearjoin.wait(job, cluster)):
        with pytest.raises(nearjoin.UsageError, match="two tables"):
            result.groups()
    assert nearjoin.join(base, base, min_score=0.99).groups().to_pydict() == {"id": [0, 2], "group": [0, 0]}


def test_one_tables_id_column_overrides_row_ids():
    base = make_table(BASE, sku=np.arange(len(BASE)) + 500)
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(BASE[:10], base, row_ids=True, base_id_column="sku", exclude_self=True)


def test_a_pandas_index_of_consecutive_ids_is_no_row_number(tmp_path):
    frame = pd.DataFrame({"vector": list(BASE)}, pd.RangeIndex(1000, 1000 + len(BASE), name="id"))
    frame.to_parquet(tmp_path / "base")
    frame.iloc[30:33].to_parquet(tmp_path / "part")
    rows = nearjoin.join(tmp_path / "part", tmp_path / "base", len(BASE), exclude_self=True).to_pandas()
    assert len(rows) == 3 * (len(BASE) - 1)
    assert not (rows["query_id"] == rows["base_id"]).any()


def as_delta(matrix, path):
    write_deltalake(path, pa.table({"vector": matrix.tolist()}))
    return path


def with_an_empty_first_file(matrix, path):
    as_folder(matrix, path)
    pq.write_table(pq.read_table(path).slice(0, 0), path / "-.parquet")
    return path


@pytest.mark.parametrize("form", [as_delta, with_an_empty_first_file])
def test_row_numbers_are_noticed_in_any_stored_table(tmp_path, form):
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(form(BASE[30:40], tmp_path / "part"), form(BASE, tmp_path / "base"), exclude_self=True)


def test_a_delta_table_and_a_link_to_it_are_one_table_until_it_changes(tmp_path):
    table = DeltaTable(as_delta(BASE[[0, 1, 0]], tmp_path / "table"))
    (link := tmp_path / "link").symlink_to(tmp_path / "table")
    assert len(nearjoin.join(table, link, exclude_self=True)) == 6
    assert nearjoin.join(table, link, min_score=0.99).groups().to_pydict() == {"id": [0, 2], "group": [0, 0]}
    write_deltalake(link, pa.table({"vector": BASE[:2].tolist()}), mode="overwrite")
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(table, link, exclude_self=True)
    with pytest.raises(nearjoin.UsageError, match="two tables"):
        nearjoin.join(table, link).groups()


def test_python_reads_no_row_of_stored_tables_that_have_ids(tmp_path, monkeypatch):
    for name in "one", "other":
        pq.write_table(make_table(BASE), tmp_path / name)
    monkeypatch.delattr(pq, "ParquetFile")
    assert len(
        nearjoin.join(tmp_path / "one", tmp_path / "other", 1, exclude_self=True, out=tmp_path / "out")
    ) == len(BASE)


def test_one_table_by_its_row_numbers_and_by_its_ids():
    rows = make_table(BASE, np.arange(len(BASE)) + 1000)
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(rows, rows, 1, query_row_ids=True, exclude_self=True)
    pairs = nearjoin.join(BASE, BASE, 1, query_row_ids=True, exclude_self=True).to_arrow()
    assert not (pairs["query_id"].to_numpy() == pairs["base_id"].to_numpy()).any()


def test_groups_do_not_link_row_numbers_with_ids(tmp_path):
    pq.write_table(make_table(BASE[:3], [2, 0, 1]), path := tmp_path / "rows.parquet")
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(path, path, 1, query_row_ids=True).groups()


def test_a_retry_is_the_same_job_after_its_input_has_gone(tmp_path):
    for name in "one", "other":
        pq.write_table(make_table(BASE), tmp_path / name)
    job = {"exclude_self": True, "out": tmp_path / "out", "job_id": "night"}
    first = nearjoin.join(tmp_path / "one", tmp_path / "other", **job)
    (tmp_path / "one").unlink()
    assert nearjoin.join(tmp_path / "one", tmp_path / "other", **job).version == first.version
