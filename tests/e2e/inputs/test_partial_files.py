"""Files that would pass for whole with only some of their rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import brute_force, make_table, read_rows

ROWS = make_table(np.random.default_rng(1).normal(size=(40, 4)))
PLAIN = {"compression": "none", "use_dictionary": False}


def parquet(rows, **options):
    pq.write_table(rows, sink := pa.BufferOutputStream(), **PLAIN, **options)
    return sink.getvalue().to_pybytes()


def arrow(rows, new_writer=pa.ipc.new_stream):
    with new_writer(sink := pa.BufferOutputStream(), rows.schema) as writer:
        writer.write_table(rows, 10)
    return sink.getvalue().to_pybytes()


def feather(rows):
    return arrow(rows, pa.ipc.new_file)


def footer_at(file):
    return len(file) - 8 - int.from_bytes(file[-8:-4], "little")


def padded(rows):
    """Writers may leave bytes before the footer that it does not describe."""
    file = parquet(rows)
    return file[: footer_at(file)] + bytes(5000) + file[footer_at(file) :]


@pytest.fixture
def join(nearjoin, tmp_path):
    def run(content, *options, code=0):
        (tmp_path / "base").write_bytes(content)
        (tmp_path / "queries").write_bytes(parquet(ROWS))
        tables = ["--queries", tmp_path / "queries", "--base", tmp_path / "base"]
        done = nearjoin.run("join", *tables, "-k", 2, "--out", tmp_path / "out", *options, code=code)
        return done.stderr if code else read_rows(tmp_path / "out")

    return run


@pytest.mark.parametrize(
    "write",
    [
        parquet,
        padded,
        lambda rows: parquet(rows, write_page_index=True, row_group_size=5),
        lambda rows: parquet(rows, row_group_size=1),
        arrow,
        feather,
    ],
)
def test_a_file_that_was_appended_to_is_refused(join, write):
    assert join(write(ROWS)) == brute_force(ROWS, ROWS, 2)
    for second in ROWS[20:], ROWS[:0]:
        assert "cannot read" in join(write(ROWS[:20]) + write(second), code=INPUT)


def test_so_it_is_after_a_killed_write_and_under_a_filter_that_its_footer_rules_out(join):
    first, second = parquet(ROWS[:20]), parquet(ROWS[20:])
    assert "appended" in join(first[: footer_at(first)] + second, code=INPUT)
    assert "appended" in join(first + second, "--base-where", "id < 20", code=INPUT)


def test_a_new_footer_after_the_old_one_is_no_second_file(join):
    file = parquet(ROWS)
    assert join(file + file[footer_at(file) :]) == brute_force(ROWS, ROWS, 2)


@pytest.mark.parametrize("rows", [0, 20])
def test_a_stream_without_its_end_mark_is_refused(join, rows):
    cut_short = arrow(ROWS[:rows])[:-8]
    assert "no end mark" in join(cut_short, code=INPUT)
    assert "cannot read" in join(cut_short + arrow(ROWS), code=INPUT)
