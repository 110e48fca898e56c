"""Reads one share of the objects under some S3 prefixes, to time how quickly the store delivers them once.

Run it on N machines with the same --start-at; the store's time is the largest `seconds` that they print.
It needs only Python's standard library, and the AWS_* variables of a store with a path-style endpoint.
"""

import argparse
import hashlib
import hmac
import http.client
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

THREADS = 2
PIECE_MEGABYTES = 8


class StoreError(SystemExit):
    """Ends the program with its message, unless it is caught."""


class Piece(NamedTuple):
    path: str
    first: int
    size: int


def signed_headers(method: str, host: str, path: str, query: str) -> dict[str, str]:
    """Amazon's Signature Version 4."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
    names = ";".join(headers)
    lines = [f"{name}:{value}" for name, value in headers.items()]
    request = "\n".join([method, path, query, *lines, "", names, "UNSIGNED-PAYLOAD"])
    scope = f"{now[:8]}/{os.environ['AWS_REGION']}/s3/aws4_request"
    statement = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
    signature = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
    for step in [*scope.split("/"), statement]:
        signature = hmac.digest(signature, step.encode(), "sha256")
    credential = f"Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}"
    fields = f"{credential}, SignedHeaders={names}, Signature={signature.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


class Store(threading.local):
    """Each thread has a connection of its own."""

    def __init__(self, faults: list[str], attempts: int = 50, timeout: float = 60) -> None:
        endpoint = urlsplit(os.environ["AWS_ENDPOINT_URL"])
        kind = http.client.HTTPSConnection if endpoint.scheme == "https" else http.client.HTTPConnection
        self._host = endpoint.netloc
        self._connection = kind(self._host, timeout=timeout)
        self._attempts = attempts
        self._faults = faults

    def get(self, path: str, query: str = "", **headers: str) -> bytes:
        return self._request("GET", path, query, None, headers)

    def put(self, path: str, content: bytes = b"") -> None:
        self._request("PUT", path, "", content, {})

    def delete(self, path: str) -> None:
        self._request("DELETE", path, "", None, {})

    def _request(
        self, method: str, path: str, query: str, content: bytes | None, headers: dict[str, str]
    ) -> bytes:
        path = quote(path)
        for attempt in range(self._attempts):
            try:
                headers |= signed_headers(method, self._host, path, query)
                self._connection.request(method, f"{path}?{query}", content, headers)
                reply = self._connection.getresponse()
                body = reply.read()
                if reply.status < 300:
                    return body
                if reply.status < 500 and reply.status != 429:
                    raise StoreError(f"cannot {method} {path}: {body!r}")
                self._faults.append(f"status {reply.status}")
            except (OSError, http.client.HTTPException) as fault:
                self._connection.close()
                self._faults.append(repr(fault))
            time.sleep(random.uniform(0, min(0.1 * 2**attempt, 3)))
        raise StoreError(f"cannot {method} {path}: {self._faults[-1]}")

    def objects(self, url: str) -> list[tuple[str, int]]:
        """The path and size of each one with this prefix."""
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        query = {"list-type": "2", "prefix": prefix}
        found = []
        while True:
            listing = self.get(f"/{bucket}", urlencode(sorted(query.items()), quote_via=quote))
            page = ElementTree.fromstring(listing)
            for entry in page.iterfind("{*}Contents"):
                found.append((f"/{bucket}/{entry.findtext('{*}Key')}", int(entry.findtext("{*}Size", "0"))))
            if not (token := page.findtext("{*}NextContinuationToken")):
                return found
            query["continuation-token"] = token

    def read(self, piece: Piece) -> int:
        return len(self.get(piece.path, range=f"bytes={piece.first}-{piece.first + piece.size - 1}"))


def read_share(
    objects: list[tuple[str, int]],
    part: int,
    parts: int,
    start_at: float,
    threads: int = THREADS,
    piece_megabytes: int = PIECE_MEGABYTES,
) -> dict[str, float]:
    step = piece_megabytes << 20
    pieces = [Piece(path, at, min(step, size - at)) for path, size in objects for at in range(0, size, step)]
    # Otherwise every process would begin on the same few objects, and so on the same few disks.
    random.Random(0).shuffle(pieces)
    faults: list[str] = []
    start = start_at or time.time()
    late = max(0, time.time() - start)
    time.sleep(max(0, start - time.time()))
    with ThreadPoolExecutor(threads) as pool:
        size = sum(pool.map(Store(faults).read, pieces[part::parts]))
    seconds = round(time.time() - start, 2)
    return {"seconds": seconds, "bytes": size, "retries": len(faults), "late": round(late, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="+", metavar="s3://BUCKET/PREFIX")
    parser.add_argument("--parts", type=int, default=1, help="how many processes share the reading")
    parser.add_argument("--part", type=int, default=0, help="which of them this is, from 0")
    parser.add_argument("--threads", type=int, default=THREADS, help="requests under way at once")
    parser.add_argument("--piece-megabytes", type=int, default=PIECE_MEGABYTES)
    parser.add_argument("--start-at", type=float, default=0, help="seconds since 1970; listing comes before")
    args = parser.parse_args()

    objects = [found for url in args.prefixes for found in Store([]).objects(url)]
    print(
        json.dumps(
            read_share(objects, args.part, args.parts, args.start_at, args.threads, args.piece_megabytes)
        )
    )


if __name__ == "__main__":
    main()
