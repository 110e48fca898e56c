"""Row numbers of two tables are compared only if one table is the start of the other."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, assert_nearest
from oracle import make_table

import nearjoin


def as_npy(matrix, path):
    np.save(path.with_suffix(".npy"), matrix)
    return path.with_suffix(".npy")


def as_folder(matrix, path):
    path.mkdir()
    for number, part in enumerate(np.array_split(matrix, 2)):
        pq.write_table(make_table(part).select(["vector"]), path / f"{number}.parquet")
    return path


def as_tensors(matrix, path):
    return pa.table({"vector": pa.FixedShapeTensorArray.from_numpy_ndarray(matrix)})


@pytest.mark.parametrize("form", [as_npy, as_folder, as_tensors])
def test_exclude_self_needs_the_same_start(tmp_path, form):
    base = form(BASE, tmp_path / "base")
    for queries in (form(BASE[30:40], tmp_path / "middle"), BASE[30:40]):
        with pytest.raises(nearjoin.UsageError, match="row numbers"):
            nearjoin.join(queries, base, exclude_self=True, out=tmp_path / "out")
    assert not (tmp_path / "out").exists()
    result = nearjoin.join(form(BASE[:10], tmp_path / "start"), base, exclude_self=True)
    assert_nearest(result, BASE[:10], allowed=~np.eye(10, len(BASE), dtype=bool))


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
