"""Other clients of its port can still fail a sound node's liveness probe."""

import socket
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

from open_bugs import known_issue, setting_up


@known_issue("a connection that has begun its request keeps one of the server's threads")
def test_the_health_check_answers_beside_requests_that_stop_halfway(start_cluster, trigger):
    with setting_up():
        page = urlsplit(start_cluster(1, "--threads", 1).status()["page_url"])
    answer = b""
    with ExitStack() as held:

        def send(text):
            # Less than the 5 s after which a silent connection gives up its thread.
            connection = held.enter_context(socket.create_connection((page.hostname, page.port), timeout=4))
            connection.sendall(text)
            return connection

        for _ in range(500):
            with suppress(ConnectionError):
                send(b"GET /healthz HTTP/1.1\r\n" if trigger else b"")
        with suppress(ConnectionError, TimeoutError):
            answer = send(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n").recv(100)
    assert answer.startswith(b"HTTP/1.1 200")
