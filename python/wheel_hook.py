"""Puts the folder that `make dist` builds, the program with its libraries, inside the wheel."""

import os
import platform
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class EngineHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._make_dist()
        folder = Path(self.root, "dist", f"nearjoin-{self.metadata.version}-linux-{platform.machine()}")
        files = [path for path in folder.rglob("*") if path.is_file()]
        # A wheel holds no links, so a library goes in once, under the name that the loader asks for.
        behind_links = {path.parent / path.readlink() for path in files if path.is_symlink()}
        for path in set(files) - behind_links:
            build_data["force_include"][str(path)] = f"nearjoin_engine/{path.relative_to(folder)}"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-manylinux_2_28_{platform.machine()}"

    def _make_dist(self) -> None:
        """With the checkout's own environment, or else with a temporary one that has no tests' tools."""
        # pip isolates a build through PYTHONPATH, which would hide conda's own modules from it.
        variables = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        has_environment = Path(self.root, variables.get("ENV_DIR", ".env"), ".ready").exists()
        with tempfile.TemporaryDirectory(prefix="build-", dir=self.root) as folder:
            temporary = ["PACKAGES=program", f"ENV_DIR={folder}/env", f"BUILD_DIR={folder}/build"]
            settings = [] if has_environment else temporary
            subprocess.run(["make", "dist", *settings], cwd=self.root, env=variables, check=True)
