"""One cluster runs job after job, while its workers leave, return, and change in number and size."""

from functools import partial

import pytest
from harness import Nearjoin
from series import SEEDS, Series

# Small tables get the layout of a large job only if they ask for it.
MANY_STRIPES = ["--stripes", 24, "--copies", 1, "--stripe-by", "lists"]
METHODS = {"exact": [], "approx": ["--approx", "--lists", 300]}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """Fleets of several sizes read the same chunks, since each is one file."""
    folder = tmp_path_factory.mktemp("tables")
    sizes = ["--query-rows", "5k", "--base-rows", "210k", "--dims", 8, "--rows-per-file", 35_000]
    Nearjoin().run("generate", "--out", folder, *sizes)
    return ["--queries", folder / "queries", "--base", folder / "base", "-k", 10]


def run_round(series, run_job):
    """Some workers miss a job of another fleet, and return with the stripes of the one before."""
    run_job()
    other_size = 4 if len(series.up) > 4 else 5
    early, late = series.lose(2, series.cluster.pause), series.lose(1, series.cluster.pause)
    series.replace(len(series.up), by=other_size)
    run_job()
    series.lose(2, series.cluster.kill)
    series.bring_back(early)
    run_job(lambda: series.bring_back(late))
    run_job(lambda: series.replace(3, by=series.dice.randint(2, 4)))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("method", METHODS)
def test_each_job_equals_the_join_on_one_machine(start_cluster, tables, tmp_path, method, seed):
    cluster = start_cluster(5, "--threads", 1, "--memory", "512M")
    series = Series(cluster, tmp_path, seed)
    join = [*tables, *METHODS[method]]
    digest = series.digest_alone(join)
    for tuning in (MANY_STRIPES, [], []):
        run_round(series, partial(series.assert_join_gives, digest, [*join, *tuning]))
