"""What a supervisor relies on: health checks, and a clean stop on SIGTERM."""

import re
import signal
import subprocess
import urllib.error
import urllib.request

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, USAGE, wait_until
from minio import free_port

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def status_of(url):
    try:
        return OPENER.open(url, timeout=TIMEOUT_SECONDS).status
    except urllib.error.HTTPError as refusal:
        return refusal.code
    except urllib.error.URLError:
        return None


def test_a_coordinator_shows_its_health_without_the_token(start_cluster):
    page = start_cluster(1).status()["page_url"]
    assert status_of(f"{page}healthz") == 200
    assert status_of(f"{page}metrics") == 401


@pytest.mark.parametrize("has_coordinator", [True, False])
def test_a_worker_shows_its_health_and_exits_cleanly_on_sigterm(start_cluster, has_coordinator):
    cluster = start_cluster(1)
    command = cluster.workers[0]["command"]
    cluster.kill(cluster.workers[0])
    if not has_coordinator:
        cluster.kill(cluster.coordinators[0])
    health = f"127.0.0.1:{free_port()}"
    with subprocess.Popen([BINARY, *command[1:], "--health", health]) as worker:
        try:
            wait_until(lambda: status_of(f"http://{health}/healthz") == 200)
            assert status_of(f"http://{health}/metrics") == 404
            worker.send_signal(signal.SIGTERM)
            assert worker.wait(TIMEOUT_SECONDS) == 0
        finally:
            worker.kill()


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_the_files_in_deploy_give_options_that_the_program_takes(nearjoin, role):
    deploy = REPOSITORY / "deploy"
    of_unit = re.search(
        r"ExecStart=\S+ %i (.*) \$NEARJOIN_OPTIONS", (deploy / "nearjoin@.service").read_text()
    )
    of_role = re.search(r'NEARJOIN_OPTIONS="(.*)"', (deploy / f"{role}.env").read_text())
    of_pod = re.search(rf"- {role}\n((?: +- --.*\n)+)", (deploy / "kubernetes.yaml").read_text())
    for options in (f"{of_unit[1]} {of_role[1]}".split(), re.findall(r"--\S+", of_pod[1])):
        # Unknown options are reported after every other fault, and before the node starts.
        refusal = nearjoin.run(role, *options, "--stop-here", code=USAGE).stderr
        assert "argument was not expected: --stop-here\n" in refusal, options
