import os

import pytest
from harness import Cluster, Nearjoin


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("NEARJOIN_FORBID_SKIPS"):
        report.outcome, report.longrepr = "failed", f"this test may not be skipped: {report.longrepr[-1]}"
    return report


def isolated_nearjoin(folders):
    """Keeps tests apart from each other, and from the clusters of whoever runs them."""
    program = Nearjoin({"XDG_STATE_HOME": str(folders.mktemp("home")), "AWS_EC2_METADATA_DISABLED": "true"})
    yield program
    program.close()


@pytest.fixture
def nearjoin(tmp_path_factory):
    yield from isolated_nearjoin(tmp_path_factory)


@pytest.fixture
def start_cluster(nearjoin, tmp_path_factory):
    """start_cluster(workers, *options of `cluster up`, env=...) gives a Cluster that is the test's own."""
    clusters = []

    def start(workers=2, *options, env=None):
        clusters.append(Cluster(nearjoin, tmp_path_factory.mktemp("cluster"), workers, *options, env=env))
        return clusters[-1]

    yield start
    for started in clusters:
        started.down()
        print(started.logs())


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three workers that many tests share, so a test must do them no harm."""
    for program in isolated_nearjoin(tmp_path_factory):
        shared = Cluster(program, tmp_path_factory.mktemp("cluster"), 3, "--threads", 2)
        yield shared
        shared.down()


def generated_tables(folders, *sizes):
    folder = folders.mktemp("tables")
    Nearjoin().run("generate", "--out", folder, *sizes)
    return ["--queries", folder / "queries", "--base", folder / "base"]


@pytest.fixture(scope="session")
def small_tables(tmp_path_factory):
    """The --queries and --base of a join that takes no time: 50 queries and 2,000 base rows."""
    return generated_tables(tmp_path_factory, "--query-rows", 50, "--base-rows", "2k", "--dims", 8)


@pytest.fixture(scope="session")
def endless_tables(tmp_path_factory):
    """The same for a join that takes minutes on one thread, for tests that stop it."""
    tables = generated_tables(tmp_path_factory, "--query-rows", "1M", "--base-rows", "1M", "--dims", 8)
    return [*tables, "--no-prune", "-k", 200]
