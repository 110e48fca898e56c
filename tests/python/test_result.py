import pickle
import subprocess
import sys

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, all_scores, assert_nearest
from oracle import make_table

import nearjoin


def test_every_library_reads_the_result():
    result = nearjoin.join(QUERIES, BASE, k=5)
    rows = result.to_arrow().to_pydict()
    assert len(result) == len(rows["rank"]) == 5 * len(QUERIES)
    assert result.report["queries"] == len(QUERIES)
    assert result.out is None
    assert pa.table(result).to_pydict() == rows
    assert result.to_pandas().to_dict("list") == rows
    assert result.to_polars().to_dict(as_series=False) == rows
    assert pl.DataFrame(result).to_dict(as_series=False) == rows
    assert duckdb.sql("select sum(base_id) from result").fetchall() == [(sum(rows["base_id"]),)]


def test_matrices_are_in_order_of_query_id():
    ids = np.random.default_rng(0).permutation(len(QUERIES))
    query_ids, base_ids, scores = nearjoin.join(make_table(QUERIES, id=ids), BASE, k=3).to_numpy()
    true = all_scores(QUERIES[np.argsort(ids)], BASE)
    assert query_ids.tolist() == sorted(ids)
    assert type(base_ids) is np.ndarray
    np.testing.assert_array_equal(base_ids, np.argsort(-true)[:, :3])
    np.testing.assert_allclose(scores, -np.sort(-true)[:, :3])


def test_missing_neighbours_are_masked_and_large_ids_stay_exact():
    large = 2**60 + 1
    base = make_table(np.array([[1.0, 0], [1, 0.1], [0, 1]]), id=[large, large + 2, large + 4])
    result = nearjoin.join(np.array([[1.0, 0], [-1, -1], [0, 1]]), base, min_score=0.9, keep_unmatched=True)
    assert result.to_numpy().base_ids.tolist() == [[large, large + 2], [None, None], [large + 4, None]]
    assert sorted(result.to_pandas()["base_id"].dropna()) == [large, large + 2, large + 4]


def test_a_large_file_is_read_on_first_use_unless_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr("nearjoin._output.KEPT_FILE_BYTES", 0)
    first, second = (nearjoin.join(QUERIES, BASE, k, out=tmp_path / "result.parquet") for k in (2, 3))
    assert_nearest(pickle.loads(pickle.dumps(second)), k=3)
    with pytest.raises(nearjoin.InputError, match="replaced"):
        first.to_arrow()


@pytest.mark.parametrize("name", ["table", "a table, 100%", "result.parquet"])
def test_a_result_outlives_the_next_job(tmp_path, name):
    first = nearjoin.join(QUERIES, BASE, k=2, out=tmp_path / name)
    second = nearjoin.join(QUERIES, BASE, k=3, out=tmp_path / name)
    assert_nearest(first, k=2)
    assert_nearest(second, k=3)
    assert second.out == str(tmp_path / name)
    if name.endswith(".parquet"):
        assert pq.read_table(second.out) == second.to_arrow()
    else:
        assert (first.version, second.version) == (0, 1)


def test_python_exits_cleanly_right_after_reading_a_table(tmp_path):
    """An abort at the exit would be a race, so there are several tries."""
    result = nearjoin.join(np.random.default_rng(0).random((5000, 8)), BASE[:100, :8], out=tmp_path / "table")
    script = "import pickle, sys; pickle.load(sys.stdin.buffer).to_arrow()"
    for _ in range(8):
        subprocess.run([sys.executable, "-c", script], input=pickle.dumps(result), check=True)


@pytest.mark.parametrize(("out", "pattern"), [("t", "*.pq"), ("t", "0*0.json"), ("f.parquet", "f.parquet")])
def test_a_flipped_bit_changes_no_row(tmp_path, monkeypatch, out, pattern):
    monkeypatch.setattr("nearjoin._output.KEPT_FILE_BYTES", 0)
    output = nearjoin._output.Output(nearjoin.join(QUERIES[:3], BASE, k=2, out=tmp_path / out).report)
    (file,), right = tmp_path.rglob(pattern), output.read()[0]
    sound, errors = file.read_bytes(), []
    for bit in range(0, 8 * len(sound), 97):
        damaged = bytearray(sound)
        damaged[bit // 8] ^= 1 << bit % 8
        file.write_bytes(damaged)
        try:
            assert output.read()[0] == right, bit
        except nearjoin.InputError as error:
            errors.append(str(error))
    assert any("checksum" in error for error in errors)
