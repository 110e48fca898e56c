import os
import tempfile
from pathlib import Path

import pytest

import nearjoin
from tests.e2e.conftest import pytest_runtest_makereport  # noqa: F401

REPOSITORY = Path(__file__).resolve().parents[2]


@pytest.fixture(scope="session", autouse=True)
def checkout_environment(tmp_path_factory):
    """Points this process and its children at the checkout, and away from the user's own clusters."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("NEARJOIN_BIN", os.environ.get("NEARJOIN_BIN", str(REPOSITORY / "build/bin/nearjoin")))
        patch.setenv("PYTHONPATH", str(REPOSITORY / "python"))
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield


@pytest.fixture(autouse=True)
def temporary_folder(tmp_path_factory, monkeypatch):
    """Every test also checks that it leaves no temporary file."""
    folder = tmp_path_factory.mktemp("temporary")
    monkeypatch.setenv("TMPDIR", str(folder))
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    yield folder
    assert list(folder.iterdir()) == []


@pytest.fixture(scope="session")
def cluster(checkout_environment):
    with nearjoin.local_cluster(2, threads=1) as cluster_file:
        yield cluster_file
