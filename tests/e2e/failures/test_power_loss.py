"""What was reported as saved survives losing every write that was not synced."""

import fcntl
import os
import shutil
import struct
import subprocess
import time

import numpy as np
import pytest
from oracle import brute_force, make_table, read_rows, write_inputs

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = 2

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control") or not shutil.which("mkfs.ext4"),
    reason="needs root, loop devices and mkfs.ext4",
)


class Disk:
    def __init__(self, folder):
        self.image, self.root = folder / "disk.img", folder / "disk"
        self.root.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image, "64M"], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self):
        # Otherwise ext4 syncs a renamed file by itself, and a timer syncs the rest.
        subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=600", self.image, self.root], check=True)

    def unmount(self):
        subprocess.run(["umount", self.root], check=True)

    def lose_power(self, meanwhile=lambda: None):
        (self.root / "control").write_text("never synced")
        folder = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(folder)
        meanwhile()
        self.unmount()
        # Another test's mount namespace may keep the dead file system alive, and mounting the same image
        # would then bring that one back.
        copy = shutil.copy(self.image, self.image.with_suffix(".copy"))
        os.replace(copy, self.image)
        self.mount()
        assert not (self.root / "control").exists() or (self.root / "control").read_text() == ""


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path)
    yield disk
    disk.unmount()


def tables():
    rng = np.random.default_rng(1)
    return make_table(rng.normal(size=(300, 8))), make_table(rng.normal(size=(2000, 8)))


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_a_reported_commit_survives(nearjoin, disk, tmp_path, name):
    out = disk.root / "new/folders" / name
    join = write_inputs(tmp_path, *tables(), out)
    for k in (5, 3):
        nearjoin.run(*join, "-k", k, "--block-rows", 40)
        disk.lose_power()
        assert read_rows(out) == brute_force(*tables(), k)


@pytest.mark.parametrize("seconds", [0, 0.3, 0.9])
def test_an_accepted_job_survives(nearjoin, disk, start_cluster, tmp_path, seconds):
    cluster = start_cluster(2, "--threads", 1, "--state", disk.root / "state")
    join = write_inputs(tmp_path, *tables(), disk.root / "out")
    slowly = ["--block-rows", 1, "--stripes", 30]
    nearjoin.run(*join, *slowly, "--cluster", cluster.file, "--job-id", "night", "--detach")
    time.sleep(seconds)

    def kill_all():
        for node in cluster.nodes:
            cluster.kill(node)

    for node in cluster.nodes:
        cluster.pause(node)
    disk.lose_power(kill_all)
    for node in cluster.nodes:
        cluster.restart(node)

    assert nearjoin.json("wait", "night", "--cluster", cluster.file)["version"] == 0
    assert read_rows(disk.root / "out") == brute_force(*tables(), 20)
