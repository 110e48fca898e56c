"""Whoever else is connected to its port, a sound node must pass its liveness probe."""

import re
import resource
import socket
import ssl
from contextlib import ExitStack, closing
from http.client import HTTPConnection, HTTPSConnection
from urllib.parse import urlsplit

import psutil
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
            connection = held.enter_context(closing(HTTPConnection(page.hostname, page.port, timeout=4)))
            connection.connect()
            return connection

        idle = [connect() for _ in range(200 if idle_since == "it connected" else 0)]
        for _ in range(200 - len(idle)):
            assert health(connect()) == 200
        assert [health(connect()) for _ in range(3)] == [200] * 3
        assert all(health(connection) == 200 for connection in idle)


@pytest.mark.parametrize(
    ("scheme", "count", "greets", "sent"),
    [
        pytest.param("http", 500, False, b"GET /healthz HTTP/1.1\r\n", id="half a request"),
        pytest.param("http", 500, False, b"PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n", id="no body"),
        pytest.param("http", 6000, False, b"", id="more than the backlog"),
        pytest.param("https", 500, False, b"\x16\x03\x01", id="half a handshake"),
        pytest.param("https", 500, True, b"", id="only a handshake"),
    ],
)
def test_the_health_check_answers_beside_connections_that_stop_halfway(
    nearjoin, tmp_path, scheme, count, greets, sent
):
    nearjoin.run("credentials", "--out", tmp_path / "keys")
    options = ["--credentials", tmp_path / "keys/node.json", "--state", tmp_path / "state"]
    options += ["--listen", "127.0.0.1:0", "--page", "127.0.0.1:0" if scheme == "http" else "0.0.0.0:0"]
    node = nearjoin.start("coordinator", *options)
    address = "127.0.0.1", int(re.search(rf"{scheme}://.*:(\d+)/", node.stderr.readline())[1])
    context = ssl.create_default_context(cafile=tmp_path / "keys/page.crt")
    context.check_hostname = False
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as held:
        for _ in range(count):
            # Less than the time after which the node gives up on a request.
            connection = held.enter_context(socket.create_connection(address, timeout=4))
            if greets:
                connection = held.enter_context(context.wrap_socket(connection))
            connection.sendall(sent)
        probe = (
            HTTPConnection(*address, timeout=4)
            if scheme == "http"
            else HTTPSConnection(*address, timeout=4, context=context)
        )
        assert health(held.enter_context(closing(probe))) == 200
        assert psutil.Process(node.pid).num_fds() < 400
