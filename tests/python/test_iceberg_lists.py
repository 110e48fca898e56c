"""Lists that a job carries to an Iceberg table, read back by PyIceberg."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from iceberg_tables import new_table

import nearjoin

VECTORS = np.eye(4, dtype=np.float32)


def test_a_null_for_a_fixed_size_list_keeps_all_field_ids(tmp_path):
    vectors = pa.FixedSizeListArray.from_arrays(VECTORS.ravel(), 4)
    base = pa.table({"id": range(4), "vector": vectors, "shop": [{"mcc": row} for row in range(4)]})
    table = new_table(tmp_path, pa.schema([]))
    options = {"min_score": 0.9, "keep_unmatched": True, "base_columns": ["vector", "shop"]}
    nearjoin.join(np.array([VECTORS[2], -VECTORS[0]]), base, k=1, out=table, **options)
    rows = table.refresh().scan().to_arrow().sort_by("query_id")
    assert rows["base_vector"].to_pylist() == [[0, 0, 1, 0], None]
    assert rows["base_shop"].to_pylist() == [{"mcc": 2}, None]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (pa.array([[np.float16(0.5)]] * 4), pa.array([[np.float16(1.5)]] * 4)),
        (pa.array([[[np.float16(0.5)]]] * 4), pa.array([[[np.float16(1.5)]]] * 4)),
        (pa.array([[0.5]] * 4, pa.list_(pa.float32())), pa.array([[]] * 4)),
        (pa.array([[Decimal("10.25")]] * 4), pa.array([[Decimal("1.5")]] * 4)),
    ],
    ids=["float16", "nested", "empty", "decimals"],
)
def test_a_later_job_fills_a_list_column_of_a_wider_type(tmp_path, first, second):
    table = new_table(tmp_path, pa.schema([]))
    for values in (first, second):
        base = pa.table({"id": range(4), "vector": list(VECTORS), "values": values})
        nearjoin.join(VECTORS[:1], base, k=1, base_columns=["values"], out=table)
        assert table.refresh().scan().to_arrow()["base_values"].to_pylist() == values[:1].to_pylist()
