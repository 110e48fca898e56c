"""Whoever else is connected to its port, a sound node must pass its liveness probe."""

from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest


def health(connection):
    connection.request("GET", "/healthz")
    with connection.getresponse() as response:
        response.read()
        return response.status


@pytest.mark.parametrize("idle_since", ["it connected", "its first answer"])
def test_the_health_check_answers_beside_idle_connections(start_cluster, idle_since):
    page = urlsplit(start_cluster(1, "--threads", 1).status()["page_url"])
    with ExitStack() as held:

        def connect():
            # Less than the 5 s after which an idle connection would give up its thread.
            connection = held.enter_context(closing(HTTPConnection(page.hostname, page.port, timeout=4)))
            connection.connect()
            return connection

        idle = [connect() for _ in range(200 if idle_since == "it connected" else 0)]
        for _ in range(200 - len(idle)):
            assert health(connect()) == 200
        assert [health(connect()) for _ in range(3)] == [200] * 3
        assert all(health(connection) == 200 for connection in idle)
