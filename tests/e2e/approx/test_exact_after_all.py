"""Rare matches, and the other reasons for which join --approx may run exactly."""

import numpy as np
import pytest
from oracle import make_table, read_rows, write_inputs
from vectors import DIMS, clustered


def join_with_near_copies(folder, queries, share, distance):
    """Only that share of the queries has a match."""
    random = np.random.default_rng(0)
    base, asked = clustered(30_000, 0, seed=2)[0], clustered(queries, 0, seed=1)[0]
    copies = random.choice(queries, int(share * queries), replace=False)
    asked[copies] = base[: len(copies)] + random.normal(0, 0.1, (len(copies), DIMS))
    tables = write_inputs(folder, make_table(asked), make_table(base), row_group_size=5000)
    return [*tables, "-k", 3, "--metric", "l2", "--max-distance", distance]


def pairs_in(out):
    return {(query, row) for query, _, row, _ in read_rows(out)}


def test_the_sample_grows_until_it_has_enough_matches(nearjoin, cluster, tmp_path):
    join = join_with_near_copies(tmp_path, 100_000, 0.03, 0.6)
    exact_report = nearjoin.json(*join)
    exact = pairs_in(tmp_path / "out")
    report = nearjoin.json(*join, "--approx")
    found = pairs_in(tmp_path / "out")
    assert (report["method"], report["method_reason"]) == ("approx", None)
    assert report["pairs"] < exact_report["pairs"] / 3
    assert report["recall"]["sample_queries"] > 30
    assert found <= exact
    assert len(found) >= 0.945 * len(exact)
    activities = [phase["activity"] for phase in report["timeline"]]
    assert activities.count("sampling the base") == 1, "the stripes are kept"
    assert nearjoin.json(*join, "--approx", "--cluster", cluster.file)["recall"] == report["recall"]
    assert pairs_in(tmp_path / "out") == found


@pytest.mark.parametrize("queries", [4000, 500_000])
def test_far_too_rare_matches_are_found_exactly(nearjoin, cluster, tmp_path, queries):
    join = [*join_with_near_copies(tmp_path, queries, 8 / queries, 0.4), "--cluster", cluster.file]
    nearjoin.run(*join)
    exact = read_rows(tmp_path / "out")
    report = nearjoin.json(*join, "--approx")
    assert report["method"] == "exact"
    assert "matches are too rare" in report["method_reason"]
    assert exact
    assert read_rows(tmp_path / "out") == exact
    assert (f"{report['job_id']} begins again" in cluster.logs()) == (queries > 4000)


@pytest.mark.parametrize(
    ("queries", "rows", "options", "reason"),
    [
        (3000, 20_000, ["--recall", 1], "the recall is 1"),
        (3000, 1000, [], "the tables are too small"),
        (50, 20_000, [], "so few queries"),
        (3000, 20_000, ["--match-on", "day"], "large --match-on key"),
        (3000, 20_000, [], "% of the base"),
    ],
)
def test_the_report_and_the_summary_tell_why(nearjoin, tmp_path, queries, rows, options, reason):
    random = np.random.default_rng(0)
    tables = (make_table(random.standard_normal((n, 128)), day=np.arange(n) % 7) for n in (queries, rows))
    join = [*write_inputs(tmp_path, *tables), "-k", 10]
    assert nearjoin.json(*join)["method_reason"] is None
    report = nearjoin.json(*join, "--approx", *options)
    assert report["method"] == "exact"
    assert reason in report["method_reason"]
    run = nearjoin.run(*join, "--approx", *options)
    assert f"It ran exactly, since {report['method_reason']}." in run.stdout + run.stderr


def test_a_running_job_tells_as_soon_as_its_sample_has(nearjoin, start_cluster, tmp_path):
    random = np.random.default_rng(0)
    tables = (make_table(random.standard_normal((rows, 64), np.float32)) for rows in (400_000, 100_000))
    cluster = start_cluster(1, "--threads", 1, env={"NEARJOIN_SIMD": "portable"})  # It would take minutes.
    join = [
        *write_inputs(tmp_path, *tables),
        "-k",
        10,
        "--approx",
        "--recall",
        0.99,
        "--cluster",
        cluster.file,
    ]
    run = nearjoin.start(*join)
    assert any(line.startswith("The join runs exactly, since the recall would need") for line in run.stderr)
    (job,) = cluster.status()["jobs"]
    assert (job["state"], job["method"]) == ("running", "exact")
    assert "% of the base" in job["method_reason"]
