"""A job without a cluster has nobody to clean up after it."""

import itertools
import os

import defects


def test_one_failed_delete_leaves_nothing_beside_the_file(nearjoin, small_tables, tmp_path):
    preload = defects.failing_delete(tmp_path)
    for number in itertools.count(1):
        out = tmp_path / str(number) / "out.parquet"
        env = preload | {"RESULT": str(out), "FAILS": str(number)}
        run = nearjoin.run("join", *small_tables, "--out", out, "--threads", 1, env=env)
        assert os.listdir(out.parent) == [out.name], number
        if "a delete fails" not in run.stderr:
            break
    assert number > 1


def test_nor_does_one_failed_write_at_the_start(nearjoin, small_tables, tmp_path):
    out = tmp_path / "folder/out.parquet"
    nearjoin.run(
        "join", *small_tables, "--out", out, env=defects.failing_delete(tmp_path) | {"LINK_FAILS": "1"}
    )
    assert os.listdir(out.parent) == [out.name]
