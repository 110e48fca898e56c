"""Open bugs that share no cause with another."""

import shutil
import socket
import time
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, build_opener

from open_bugs import ATTEMPTS, known_issue, setting_up


@known_issue("each connection to the page's port takes one of 64 threads, also while it is idle")
def test_the_health_check_answers_beside_idle_connections(start_cluster, trigger):
    with setting_up():
        page = urlsplit(start_cluster(1, "--threads", 1).status()["page_url"])
    for _ in range(ATTEMPTS):
        with ExitStack() as idle:
            for _ in range(200 if trigger else 5):
                idle.enter_context(socket.create_connection((page.hostname, page.port)))
                time.sleep(0.002)  # A burst would overflow the port's backlog.
            status = None
            check = f"http://{page.netloc}/healthz"
            with suppress(OSError), build_opener(ProxyHandler({})).open(check, timeout=1) as response:
                status = response.status
        assert status == 200


@known_issue("any entry beyond a gap in the log makes the table count as damaged")
def test_a_log_entry_that_lands_after_its_table_was_dropped_spoils_no_new_table(
    nearjoin, small_tables, tmp_path, trigger
):
    """As when a write that the store first refused is delivered late."""
    with setting_up():
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        for _ in range(3):
            nearjoin.run(*join)
        entry = tmp_path / f"out/_delta_log/{2:020}.json"
        late = entry.read_bytes()
        shutil.rmtree(tmp_path / "out")
        nearjoin.run(*join)
        if trigger:
            entry.write_bytes(late)
        following = nearjoin.run(*join, code=None)
    assert following.returncode == 0, following.stderr
