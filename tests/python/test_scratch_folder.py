"""`scratch` names both the folder for handing tables over and the program's own."""

import errno
import json
import subprocess
import sys
import tempfile
from unittest.mock import Mock

import defects
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin


@pytest.fixture
def no_default_scratch(monkeypatch, tmp_path_factory):
    monkeypatch.setenv("TMPDIR", str(tmp_path_factory.mktemp("default") / "missing"))


@pytest.mark.usefixtures("no_default_scratch")
def test_one_folder_serves_for_both(tmp_path):
    with pytest.raises(nearjoin.UsageError, match="MiB of scratch"):
        nearjoin.join(QUERIES, BASE, force_scratch=True)
    assert_nearest(nearjoin.join(QUERIES, BASE, force_scratch=True, scratch=tmp_path))
    assert list(tmp_path.iterdir()) == []


def test_its_size_is_a_bound(tmp_path):
    with pytest.raises(nearjoin.UsageError, match="MiB of scratch"):
        nearjoin.join(QUERIES, BASE, force_scratch=True, scratch=tmp_path, scratch_size="1K")


def test_handing_over_in_memory_leaves_the_job_its_default_scratch():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as in_memory:
        assert_nearest(nearjoin.join(QUERIES, BASE, force_scratch=True, scratch=in_memory))
        with pytest.raises(nearjoin.UsageError, match="is in memory"):
            nearjoin.join(QUERIES, BASE, scratch=in_memory, scratch_size="1G", memory="1G")


def test_a_missing_one_is_refused(tmp_path):
    with pytest.raises(nearjoin.UsageError, match="not a folder that can be written"):
        nearjoin.join(QUERIES, BASE, scratch=tmp_path / "missing")


ON_A_FULL_DISK = """
import sys, numpy, pytest
folder, *sys.path[:0] = sys.argv[1:]
import defects, nearjoin

rows = numpy.ones((1000, 64))
with defects.full_disk(folder), pytest.raises(nearjoin.UnavailableError, match="No space left"):
    nearjoin.join(rows, rows, scratch=folder)
"""


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can make a small disk")
def test_a_full_one_may_be_tried_again(tmp_path):
    subprocess.run(
        ["unshare", "--mount", sys.executable, "-c", ON_A_FULL_DISK, tmp_path, *sys.path], check=True
    )


def test_an_index_takes_it(tmp_path):
    pq.write_table(make_table(BASE), base := tmp_path / "base.parquet")
    with pytest.raises(nearjoin.UsageError, match="not a folder that can be written"):
        nearjoin.index(base, tmp_path / "index", scratch=tmp_path / "missing")
    assert nearjoin.index(base, tmp_path / "index", scratch=tmp_path).report["base_rows"] == len(BASE)


@pytest.mark.usefixtures("no_default_scratch")
def test_a_local_cluster_gives_it_to_its_workers(tmp_path):
    with nearjoin.local_cluster(1, threads=1, scratch=tmp_path, scratch_size="64M") as cluster:
        assert str(64 << 20) in json.loads(cluster.read_text())["nodes"][-1]["command"]
        assert_nearest(nearjoin.join(QUERIES, BASE, cluster=cluster, force_scratch=True))


@pytest.mark.parametrize("on_cluster", [False, True])
def test_copies_in_a_public_folder_are_not_public(tmp_path, cluster, on_cluster):
    tmp_path.chmod(0o1777)
    modes = []

    class Queries:
        def __array__(self, *_, **__):
            modes.extend(folder.stat().st_mode & 0o777 for folder in tmp_path.iterdir())
            return QUERIES

    assert_nearest(nearjoin.join(Queries(), BASE, scratch=tmp_path, cluster=cluster if on_cluster else None))
    assert modes == [0o770 if on_cluster else 0o700]


def test_a_folder_whose_group_the_container_does_not_know(tmp_path, cluster, monkeypatch):
    monkeypatch.setattr("os.chown", Mock(side_effect=OSError(errno.EINVAL, "Invalid argument")))
    assert_nearest(nearjoin.join(QUERIES, BASE, scratch=tmp_path, cluster=cluster))
