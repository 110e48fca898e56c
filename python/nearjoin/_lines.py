"""The caller's end of the lines that give borrowed nodes their keys, and keep them alive."""

import json
import secrets
import socket
import socketserver
import ssl
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Condition, Thread

from nearjoin._lifetime import kept_from_forks
from nearjoin_engine.keeper import SECONDS_TO_CONNECT, Ticket

TOKEN_BYTES = 32


class Lines(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN

    def __init__(self, host: str, node_file: Path) -> None:
        """Takes the keys out of `node_file`, and deletes it."""
        super().__init__((host, 0), socketserver.BaseRequestHandler)
        self._keys = node_file.read_text()
        credentials = json.loads(self._keys)
        self._certificate = ssl.PEM_cert_to_DER_cert(credentials["page_certificate"])
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        node_file.write_text(credentials["page_certificate"] + credentials["page_key"])
        self._tls.load_cert_chain(node_file)
        node_file.unlink()
        self._address = self.socket.getsockname()
        self._unused: dict[bytes, str] = {}
        self._valid: set[bytes] = set()
        self._is_closed = False
        self._changed = Condition()
        Thread(target=self.serve_forever, args=[0.1], daemon=True).start()

    @contextmanager
    def ticket(self, arguments: list[str], port: int, scratch: Sequence[str] = ()) -> Iterator[Ticket]:
        """For one node, which lives no longer than the block. It takes the first `scratch` that it finds."""
        token = secrets.token_bytes(TOKEN_BYTES)
        self._valid.add(token)
        order = {"keys": self._keys, "arguments": arguments, "port": port, "scratch": scratch}
        self._unused[token] = json.dumps(order)
        try:
            yield Ticket(self._address, self._certificate, token)
        finally:
            with self._changed:
                self._unused.pop(token, None)
                self._valid.remove(token)
                self._changed.notify_all()

    def close(self) -> None:
        """Ends every node."""
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        self.shutdown()
        self.server_close()

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        request.settimeout(SECONDS_TO_CONNECT)
        with (
            suppress(OSError),
            self._tls.wrap_socket(request, server_side=True) as line,
            kept_from_forks(line),
        ):
            token = line.recv(TOKEN_BYTES)
            if order := self._unused.pop(token, None):
                line.sendall(f"{order}\n".encode())
                with self._changed:
                    self._changed.wait_for(lambda: self._is_closed or token not in self._valid)
