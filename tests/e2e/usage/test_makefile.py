"""`make` replaces only an environment that it created. These run on a copy, with a stand-in for conda."""

import os
import shutil
import subprocess
import sys

import pytest
from harness import REPOSITORY

# Called as: conda env create --yes --quiet --prefix FOLDER --file LIST
CONDA = """#!/bin/sh
mkdir -p "$6/conda-meta" && cp "$8" "$6/packages" && test -z "$CONDA_FAILS"
"""


@pytest.fixture
def make_environment(tmp_path):
    checkout = tmp_path / "checkout"
    shutil.copytree(REPOSITORY / "scripts", checkout / "scripts")
    for name in ("Makefile", "environment.yml"):
        shutil.copy(REPOSITORY / name, checkout)
    (conda := tmp_path / "conda").write_text(CONDA)
    conda.chmod(0o755)

    def make(folder, *settings, **variables):
        command = ["make", f"CONDA={conda}", f"ENV_DIR={folder}", *settings]
        environment = {"PATH": os.defpath, **variables}
        return subprocess.run(
            [*command, f"{folder}/.ready"], cwd=checkout, env=environment, capture_output=True, text=True
        )

    return make


@pytest.mark.parametrize("file", ["notes.txt", "conda-meta/history", ".ready"])
def test_another_folder_is_left_alone(make_environment, tmp_path, file):
    (kept := tmp_path / "mine" / file).parent.mkdir(parents=True)
    kept.write_text("precious")
    assert "not an environment that make" in make_environment(tmp_path / "mine").stderr
    assert kept.read_text() == "precious"


def test_a_file_is_left_alone(make_environment, tmp_path):
    (kept := tmp_path / ".env").write_text("KEY=value")
    assert make_environment(kept).returncode != 0
    assert kept.read_text() == "KEY=value"


def test_a_path_with_a_space_is_not_taken_for_two(make_environment, tmp_path):
    (kept := tmp_path / "my").mkdir()
    assert "no spaces" in make_environment(tmp_path / "my project").stderr
    assert kept.exists()


def test_its_own_environment_is_replaced_when_it_lacks_packages(make_environment, tmp_path):
    (folder := tmp_path / "environment").mkdir()
    assert make_environment(folder, CONDA_FAILS="1").returncode != 0
    assert make_environment(folder, "PACKAGES=program").returncode == 0
    packages = (folder / "packages").read_text()
    assert "libarrow" in packages
    assert "pytest" not in packages
    (folder / "stale").touch()

    assert make_environment(folder).returncode == 0
    assert not (folder / "stale").exists()
    assert "pytest" in (folder / "packages").read_text()

    with (tmp_path / "checkout/environment.yml").open("a") as listing:
        listing.write("  - one-more\n")
    assert make_environment(folder).returncode == 0
    assert "one-more" in (folder / "packages").read_text()


@pytest.mark.parametrize("packages", ["all", "program"])
@pytest.mark.parametrize("has_list", [True, False])
def test_a_fresh_clone_keeps_an_older_environment(make_environment, tmp_path, packages, has_list):
    folder = tmp_path / "environment"
    assert make_environment(folder).returncode == 0
    if not has_list:
        (folder / ".ready").write_text("")
    os.utime(folder / ".ready", (0, 0))
    assert make_environment(folder, f"PACKAGES={packages}", CONDA_FAILS="1").returncode == 0
    assert (folder / ".ready").stat().st_mtime == 0


def test_the_test_files_that_the_makefile_names_exist():
    command = ["make", "--just-print", "sanitize", "MAKE=true"]
    commands = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=True).stdout
    files = [word for word in commands.split() if word.endswith(".py")]
    assert files
    assert [file for file in files if not (REPOSITORY / file).exists()] == []


def test_a_second_configuration_changes_no_flag(tmp_path):
    """Each new source file causes one, and a changed flag would compile everything again."""
    settings = [
        f"-DCMAKE_PREFIX_PATH={sys.prefix}",
        "-DCMAKE_C_COMPILER=clang",
        "-DCMAKE_CXX_COMPILER=clang++",
    ]

    def configure():
        subprocess.run(["cmake", "-S", REPOSITORY, "-B", tmp_path, "-G", "Ninja", *settings], check=True)
        return set((tmp_path / "compile_commands.json").read_text().split())

    assert configure() ^ configure() == set()
