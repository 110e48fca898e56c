"""A store that takes calls and never answers holds up only the jobs that name it."""

import socket

import pytest
from harness import UNAVAILABLE

STORE_THREADS = 48


@pytest.fixture
def silent_bucket():
    """The environment for it."""
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as silent:
        yield {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{silent.getsockname()[1]}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
        }


def test_a_submit_whose_output_is_silent_ends_and_names_it(
    nearjoin, start_cluster, small_tables, silent_bucket
):
    cluster = start_cluster(1, "--threads", 1, env=silent_bucket)
    join = ["join", *small_tables, "--out", "s3://bucket/out", "--cluster", cluster.file, "--patience", 5]
    client = nearjoin.start(*join, env=silent_bucket)
    _, errors = client.communicate(timeout=60)
    assert client.returncode == UNAVAILABLE
    assert "s3://bucket/out" in errors


def test_submits_that_hang_leave_threads_for_a_sound_job(
    nearjoin, start_cluster, small_tables, silent_bucket, tmp_path
):
    cluster = start_cluster(1, "--threads", 1, env=silent_bucket)
    join = ["join", "--cluster", cluster.file, *small_tables[:3]]
    hung = [
        nearjoin.start(
            *join, "s3://bucket/base", "--out", tmp_path / f"out{number}", "--patience", 5, env=silent_bucket
        )
        for number in range(STORE_THREADS + 16)
    ]
    assert {client.wait(90) for client in hung} == {UNAVAILABLE}
    assert nearjoin.json(*join, *small_tables[3:], "--out", tmp_path / "sound")["state"] == "committed"
