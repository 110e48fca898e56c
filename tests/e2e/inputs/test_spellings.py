"""Plain folders whose files spell a column in several letter cases."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import make_table


@pytest.fixture
def join(nearjoin, tmp_path):
    """Each file has one row, in which a column's value is its name."""

    def run(files, *options, code=0):
        (tmp_path / "base").mkdir(exist_ok=True)
        for number, names in enumerate(files):
            rows = make_table(np.ones((1, 2), np.float32), [number], **{name: [name] for name in names})
            pq.write_table(rows, tmp_path / f"base/{number}.parquet")
        pq.write_table(rows.select(["id", "vector"]), tmp_path / "queries")
        paths = ["--queries", tmp_path / "queries", "--base", tmp_path / "base"]
        done = nearjoin.run("join", *paths, "--out", tmp_path / "out.parquet", *options, code=code)
        return done.stderr if code else pq.read_table(tmp_path / "out.parquet").columns[-1].to_pylist()

    return run


@pytest.mark.parametrize(
    ("files", "name"),
    [(["n", "nN"], "N"), (["nN", "n"], "N"), (["é", "É"], "é"), (["é", "É"], "É"), (["é", ["e\u0301"]], "é")],
)
def test_an_unclear_column_is_refused_with_its_files(join, files, name):
    for options in (["--base-columns", name], ["--base-where", f"\"{name}\" = '{name}'"]):
        error = join(files, *options, code=INPUT)
        assert "unclear which column" in error
        assert "0.parquet has" in error
        assert "1.parquet has" in error


def test_an_unclear_id_column_is_refused(join):
    assert "unclear which column" in join(["n", "nN"], "--base-id-column", "N", code=INPUT)


@pytest.mark.parametrize(
    ("files", "name", "values"),
    [
        (["n", "N"], "N", ["n", "N"]),
        (["n", "nN"], "n", ["n", "n"]),
        (["nN", "", "nN"], "N", ["N", None, "N"]),
        (["éÉ", "É"], "É", ["É", "É"]),
    ],
)
def test_a_clear_column_is_read(join, files, name, values):
    assert join(files, "--base-columns", name) == values
