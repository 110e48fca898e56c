"""An HTTP relay on loopback that makes a quick S3 server behave like a busy one, and counts its traffic."""

import asyncio
import contextlib
import zlib
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from bench.relay import PIECE_BYTES, Link, listen

REFUSAL = b"<Error><Code>SlowDown</Code><Message>Too many requests are in flight.</Message></Error>"


@dataclass
class Traffic:
    requests: Counter[str] = field(default_factory=Counter)
    refused: int = 0
    most_in_flight: int = 0
    bytes_read: int = 0
    bytes_written: int = 0


@dataclass
class SlowShard:
    """One object in `shards` lies on it. Its transfers take turns, each for a burst, and a turn is spent even
    if the client has left meanwhile. Small ones may pass at once."""

    link: Link
    shards: int
    queues_small: bool = False
    burst_bytes: int = 4 * PIECE_BYTES

    async def wait_for_turn(self, target: str, carried: int, size: int) -> None:
        name = target.partition("?")[0].rpartition("/")[2]
        is_queued = size > PIECE_BYTES or self.queues_small
        if is_queued and carried % self.burst_bytes == 0 and zlib.crc32(name.encode()) % self.shards == 0:
            await self.link.wait_for_turn(min(self.burst_bytes, size - carried))


class Head:
    """Of a request or a reply."""

    def __init__(self, text: bytes) -> None:
        self.text = text
        first, *lines = text.decode("latin-1").strip().split("\r\n")
        self.words = first.split()
        self.fields = {name.lower(): value.strip() for name, _, value in (x.partition(":") for x in lines)}


async def read_head(reader: asyncio.StreamReader) -> Head:
    return Head(await reader.readuntil(b"\r\n\r\n"))


class Throttle:
    """All requests share the link. One that finds `max_in_flight` others under way is refused."""

    def __init__(self, server: str, link: Link, max_in_flight: int, refusal_status: int) -> None:
        self.traffic = Traffic()
        self.slow_shard: SlowShard | None = None
        self._server = server
        self._link = link
        self._max_in_flight = max_in_flight
        self._refusal_status = refusal_status
        self._in_flight = 0
        self.address = listen("127.0.0.1", self._serve)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                request = await read_head(reader)
                method, target = request.words[:2]
                self.traffic.requests["LIST" if "list-type=" in target else method] += 1
                if self._in_flight >= self._max_in_flight:
                    await self._refuse(request, reader, writer)
                    continue
                self._in_flight += 1
                self.traffic.most_in_flight = max(self.traffic.most_in_flight, self._in_flight)
                try:
                    await self._forward(request, reader, writer)
                finally:
                    self._in_flight -= 1

    async def _refuse(
        self, request: Head, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.traffic.refused += 1
        await self._take_body(request, reader)
        await asyncio.sleep(self._link.round_trip_seconds)
        writer.write(b"HTTP/1.1 %d Busy\r\nContent-Length: %d\r\n\r\n" % (self._refusal_status, len(REFUSAL)))
        if request.words[0] != "HEAD":
            writer.write(REFUSAL)

    async def _forward(
        self, request: Head, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        host, port = self._server.split(":")
        # The server would not wait long for a body's next piece.
        body = await self._take_body(request, reader)
        far_reader, far_writer = await asyncio.open_connection(host, port, limit=PIECE_BYTES)
        with contextlib.closing(far_writer):
            far_writer.write(request.text + body)
            reply = await read_head(far_reader)
            await asyncio.sleep(self._link.round_trip_seconds)
            writer.write(reply.text)
            if request.words[0] != "HEAD":
                async for piece in self._body(reply, far_reader, request.words[1]):
                    self.traffic.bytes_read += len(piece)
                    writer.write(piece)
                    await writer.drain()

    async def _body(self, head: Head, reader: asyncio.StreamReader, target: str) -> AsyncIterator[bytes]:
        if head.fields.get("transfer-encoding") != "chunked":
            async for piece in self._pieces(int(head.fields.get("content-length", 0)), reader, target):
                yield piece
            return
        size = -1
        while size != 0:
            yield (line := await reader.readuntil(b"\r\n"))
            size = int(line, 16)
            async for piece in self._pieces(size + len(b"\r\n"), reader, target):
                yield piece

    async def _pieces(self, size: int, reader: asyncio.StreamReader, target: str) -> AsyncIterator[bytes]:
        for start in range(0, size, PIECE_BYTES):
            if self.slow_shard:
                await self.slow_shard.wait_for_turn(target, start, size)
            piece = await reader.readexactly(min(PIECE_BYTES, size - start))
            await self._link.wait_for_turn(len(piece))
            yield piece

    async def _take_body(self, request: Head, reader: asyncio.StreamReader) -> bytes:
        body = b"".join([piece async for piece in self._body(request, reader, request.words[1])])
        self.traffic.bytes_written += len(body)
        return body
