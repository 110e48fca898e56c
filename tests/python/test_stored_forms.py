import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest

import nearjoin

BITS = {"vector_type": "bits", "metric": "hamming"}
PACKED = np.packbits(BASE > 0, axis=1)
CODES = [row.tobytes() for row in PACKED]
HALVES = (BASE.view(np.uint32) >> 16).astype(np.uint16)
ROUNDED = (HALVES.astype(np.uint32) << 16).view(np.float32)


@pytest.mark.parametrize(
    "base",
    [
        PACKED,
        pd.Series(CODES),
        pl.DataFrame({"code": CODES}),
        pl.Series(CODES),
        pa.array(CODES),
        pa.table({"vector": CODES}),
    ],
    ids=lambda base: type(base).__name__,
)
def test_bits(base):
    result = nearjoin.join(np.packbits(QUERIES > 0, axis=1), base, use_dims=21, **BITS)
    assert_nearest(result, QUERIES[:, :21] > 0, BASE[:, :21] > 0, metric="hamming")
    assert result.to_scipy().sum() == result.to_numpy().scores.sum()


def test_float_queries_meet_a_base_of_bfloat16():
    assert_nearest(nearjoin.join(QUERIES, HALVES, vector_type="bfloat16"), base=ROUNDED)


@pytest.mark.parametrize("base", [HALVES, HALVES.view(np.int16)])
def test_16_bit_integers_are_numbers_only_if_the_caller_says_so(base):
    with pytest.raises(nearjoin.InputError, match=r"vector_type.*bfloat16.*vector_type.*int16"):
        nearjoin.join(QUERIES, base)
    assert_nearest(nearjoin.join(QUERIES, base, vector_type="int16"), base=base)


def test_a_refusal_names_the_keyword():
    with pytest.raises(nearjoin.InputError, match="pass vector_type with one of"):
        nearjoin.join(PACKED, pd.Series(CODES))


def test_exclude_self_by_row_numbers_compares_binary_vectors(tmp_path):
    table = pa.table({"vector": CODES, "tokens": [[1]] * len(CODES)})
    pq.write_table(table, base := tmp_path / "base.parquet")
    options = {"exclude_self": True, "row_ids": True, **BITS}
    result = nearjoin.join(table[:9], base, **options)
    assert_nearest(
        result, BASE[:9] > 0, BASE > 0, metric="hamming", allowed=~np.eye(9, len(BASE), dtype=bool)
    )
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(table[9:], base, **options)
