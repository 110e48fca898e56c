import pytest
from harness import Cluster, Nearjoin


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
