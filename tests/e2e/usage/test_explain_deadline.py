"""explain sizes a fleet, and its refusals name what would do."""

import re

import pytest
from harness import USAGE

JOB = ["explain", "--query-rows", "4M", "--base-rows", "50M", "--dims", 64, "--threads", 8, "--memory", "8G"]
NO_DISK = ["--scratch-size", 0]


@pytest.mark.parametrize("seconds", [600, 3600, 1_000_000])
def test_a_deadline_gives_the_fewest_workers_that_meet_it(nearjoin, seconds):
    plan = nearjoin.json(*JOB, *NO_DISK, "--deadline", f"{seconds}s")
    workers = plan["fleet"]["workers"]
    assert plan["seconds_with_loss"] <= seconds
    assert nearjoin.json(*JOB, *NO_DISK, "--workers", workers) == plan
    fewer = nearjoin.json(*JOB, *NO_DISK, "--workers", workers - 1, code=None)
    assert "error" in fewer or fewer["seconds_with_loss"] > seconds


def test_a_deadline_leaves_given_workers_as_they_are(nearjoin):
    assert "would miss" in nearjoin.run(*JOB, *NO_DISK, "--workers", 9, "--deadline", "1m").stdout


def test_a_deadline_that_no_fleet_meets_is_refused(nearjoin):
    assert "the quickest" in nearjoin.run(*JOB, *NO_DISK, "--deadline", "0.5s", code=USAGE).stderr


@pytest.mark.parametrize("k", [20, "all"])
def test_the_k_is_the_one_that_was_asked_for(nearjoin, k):
    assert nearjoin.json(*JOB, *NO_DISK, "--workers", 9, "-k", k, "--min-score", 0.9)["k"] == k


def test_a_refusal_names_the_least_scratch_that_will_do(nearjoin):
    job = ["explain", "--query-rows", "120M", "--base-rows", "1.5B", "--dims", 256, "--approx"]
    job += ["--workers", 60, "--threads", 8, "--memory", "32G", "--scratch-size"]
    needed = int(re.search(r"needs (\d+) MiB of scratch", nearjoin.run(*job, 0, code=USAGE).stderr)[1])
    nearjoin.run(*job, f"{needed}M")
    nearjoin.run(*job, f"{needed * 9 // 10}M", code=USAGE)
