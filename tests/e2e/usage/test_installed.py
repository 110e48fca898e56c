"""An installed copy takes nothing from the environment that built it, whose folder anyone may make anew."""

import os
import re
import subprocess

from harness import BINARY


def test_no_installed_file_names_the_build_environment(nearjoin, tmp_path, small_tables):
    build = BINARY.parents[1]
    (environment,) = re.findall(r"^CMAKE_PREFIX_PATH:\w+=(.+)$", (build / "CMakeCache.txt").read_text(), re.M)
    installed = tmp_path / "installed"
    subprocess.run(
        ["cmake", "--install", build, "--prefix", installed, "--strip"], check=True, stdout=subprocess.DEVNULL
    )
    files = [path for path in installed.rglob("*") if path.is_file() and not path.is_symlink()]
    assert any(path.name.startswith("libcrypto") for path in files)
    assert [path.name for path in files if os.fsencode(environment + "/") in path.read_bytes()] == []
    report = nearjoin.json(
        "join", *small_tables, "--out", tmp_path / "out", program=installed / "bin/nearjoin"
    )
    assert report["state"] == "committed"
