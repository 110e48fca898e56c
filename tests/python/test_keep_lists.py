import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from oracle import brute_force_dedup, make_table, rows_of
from pyiceberg.catalog.sql import SqlCatalog

import nearjoin

RNG = np.random.default_rng(0)
MATRIX = RNG.integers(-2, 3, (300, 4)).astype(np.float32)
TABLE = make_table(
    MATRIX, RNG.permutation(300), quality=RNG.integers(0, 9, 300), lang=RNG.integers(0, 2, 300)
)


def test_a_matrix_goes_by_its_row_numbers():
    result = nearjoin.dedup(MATRIX, max_distance=0, metric="l2")
    assert rows_of(result.to_arrow()) == brute_force_dedup(make_table(MATRIX), 0, metric="l2")
    assert len(result) - result.report["dropped_rows"] == len(np.unique(MATRIX, axis=0))
    groups = result.groups().to_pydict()
    assert (MATRIX[groups["id"]] == MATRIX[groups["group"]]).all()
    with pytest.raises(nearjoin.UsageError, match="to_arrow"):
        result.to_numpy()


@pytest.mark.parametrize("form", ["arrow", "stream", "pandas", "polars", "path"])
def test_tables_bring_the_columns_that_options_name(form, tmp_path, cluster):
    pq.write_table(TABLE, tmp_path / "table.parquet")
    forms = {"arrow": TABLE, "stream": TABLE.to_reader(), "pandas": TABLE.to_pandas()}
    forms |= {"polars": pl.DataFrame(TABLE).lazy(), "path": tmp_path / "table.parquet"}
    result = nearjoin.dedup(
        forms[form], min_score=0.9, prefer=["quality DESC"], where="lang = 1", cluster=cluster
    )
    expected = brute_force_dedup(TABLE.filter(pc.field("lang") == 1), 0.9, ["quality DESC"])
    assert rows_of(result.to_arrow()) == expected


def test_iceberg_in_and_out(tmp_path):
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/lake.db", warehouse=f"file://{tmp_path}/lake")
    catalog.create_namespace("db")
    stored = catalog.create_table("db.rows", TABLE.schema)
    stored.append(TABLE)
    out = catalog.create_table("db.kept", nearjoin.dedup(TABLE, min_score=1).to_arrow().schema)
    with pytest.raises(nearjoin.UsageError, match="lacks query_id"):
        nearjoin.join(stored, stored, out=out)
    joins = catalog.create_table("db.joins", nearjoin.join(TABLE, TABLE, 1).to_arrow().schema)
    with pytest.raises(nearjoin.UsageError, match="lacks id, keep"):
        nearjoin.dedup(stored, out=joins, min_score=1)
    result = nearjoin.dedup(stored.scan("lang = 0"), out=out, min_score=0.9, prefer="quality")
    expected = brute_force_dedup(TABLE.filter(pc.field("lang") == 0), 0.9, ["quality"])
    assert rows_of(result.to_arrow()) == rows_of(catalog.load_table("db.kept").scan().to_arrow()) == expected


def test_errors_speak_of_keywords():
    with pytest.raises(nearjoin.UsageError, match="give min_score"):
        nearjoin.dedup(MATRIX)
    with pytest.raises(nearjoin.UsageError, match="one filter"):
        nearjoin.dedup(TABLE, min_score=1, where="lang = 0", base_where="lang = 1")
    with pytest.raises(nearjoin.InputError, match="row_ids=True"):
        nearjoin.dedup(make_table(MATRIX, np.zeros(300, int)), min_score=1)
    graded = TABLE.to_pandas().assign(
        grade=pd.Categorical(["low", "high"] * 150, ["low", "high"], ordered=True)
    )
    for table in (graded, pa.table(graded)):
        with pytest.raises(nearjoin.UsageError, match="order of its own"):
            nearjoin.dedup(table, min_score=1, prefer="grade")
    with pytest.raises(TypeError, match="not a set"):
        nearjoin.dedup(TABLE, min_score=1, prefer={"lang", "quality"})
    with pytest.raises(TypeError, match="exclude_self"):
        nearjoin.dedup(MATRIX, min_score=1, exclude_self=True)
