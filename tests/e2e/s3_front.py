"""A server on loopback in front of MinIO, which a test teaches the ways of another S3 server."""

import http.client
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from minio import REGION


class Exchange(BaseHTTPRequestHandler):
    """One request, and the means to answer it."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def take(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.behaviour(self)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = take

    def handle(self):
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, *_):
        pass

    def ask_minio(self, without=()):
        """Returns the status, headers and body. The request is signed anew, so it may lack any header."""
        minio = self.server.minio
        dropped = {"authorization", "host", *map(str.lower, without)}
        headers = {name: value for name, value in self.headers.items() if name.lower() not in dropped}
        key, mark, query = self.path.removeprefix(f"http://{self.headers['Host']}").partition("?")
        path = key.replace("=", "%3D") + mark + query
        request = AWSRequest(self.command, minio.endpoint + path, headers, self.body)
        S3SigV4Auth(Credentials(minio.access_key, minio.secret_key), "s3", REGION).add_auth(request)
        connection = http.client.HTTPConnection(minio.address)
        connection.request(self.command, path, self.body, dict(request.headers))
        reply = connection.getresponse()
        body = reply.read()
        connection.close()
        return reply.status, dict(reply.getheaders()), body

    def begin(self, status, headers, body):
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()

    def answer(self, status, headers, body):
        self.begin(status, headers, body)
        if self.command != "HEAD":
            self.wfile.write(body)

    def pass_on(self, without=()):
        self.answer(*self.ask_minio(without))

    def refuse(self, status, code, headers=None):
        self.answer(
            status, headers or {}, f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode()
        )


def in_regions(regions):
    """Amazon's way with buckets in several regions. `regions` has that of each s3:// URL."""

    def behaviour(exchange):
        region = regions["s3://" + exchange.path.partition("?")[0].split("/")[1]]
        if f"/{region}/s3/" in exchange.headers["Authorization"]:
            return exchange.pass_on()
        return exchange.refuse(301, "PermanentRedirect", {"x-amz-bucket-region": region})

    return behaviour


class Server(ThreadingHTTPServer):
    request_queue_size = 256


@contextmanager
def s3_front(minio, behaviour):
    """`behaviour` answers each Exchange. Gives the variables that point nearjoin at this server."""
    with Server(("127.0.0.1", 0), Exchange) as server:
        server.minio, server.behaviour = minio, behaviour
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        try:
            yield minio.env | {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}
        finally:
            server.shutdown()
