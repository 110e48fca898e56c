"""The damaged plan of a queued job holds nothing up."""

import pytest
from test_stranded_jobs import NIGHT, ending_of, submit


@pytest.mark.parametrize(
    ("damaged", "ending"), [("request", "committed"), ("request", "cancelled"), ("later plan", "cancelled")]
)
def test_clean_works_and_the_job_ends(nearjoin, start_cluster, small_tables, tmp_path, damaged, ending):
    state, other = tmp_path / "state", tmp_path / "other"
    options = ["--threads", 1, "--memory", "1G", "--state", state]
    cluster = start_cluster(1, *options)
    nearjoin.run("join", *small_tables, "--out", other, "--cluster", cluster.file)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
    cluster.down()
    (run,) = tmp_path.glob("out/_data/night-*")
    request = state / "jobs/night/plan.json"
    plan = request if damaged == "request" else state / f"jobs/night/opened/{run.name}+1.json"
    plan.parent.mkdir(exist_ok=True)
    plan.write_bytes(request.read_bytes()[:100])

    cluster = start_cluster(1, *options)
    nearjoin.run("clean", "--out", other)
    if ending == "cancelled":
        nearjoin.run("cancel", "night", "--cluster", cluster.file)
    else:
        cluster.add_worker()
    assert ending_of(cluster)["state"] == ending
