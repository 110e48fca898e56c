import os

import pytest

from tests.e2e.conftest import (  # noqa: F401
    endless_tables,
    nearjoin,
    pytest_runtest_makereport,
    small_tables,
    start_cluster,
)


@pytest.fixture
def trigger():
    """Whether a test does the one thing that brings its bug out. README.md says how to leave that out."""
    return not os.environ.get("NEARJOIN_WITHOUT_TRIGGERS")
