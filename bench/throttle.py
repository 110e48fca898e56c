"""An HTTP relay on loopback that makes a quick S3 server behave like a busy one, and counts its traffic."""

import asyncio
import contextlib
from collections import Counter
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
        size = await self._carry_body(request, reader, None)
        self.traffic.bytes_written += size
        await asyncio.sleep(self._link.round_trip_seconds)
        writer.write(b"HTTP/1.1 %d Busy\r\nContent-Length: %d\r\n\r\n" % (self._refusal_status, len(REFUSAL)))
        if request.words[0] != "HEAD":
            writer.write(REFUSAL)

    async def _forward(
        self, request: Head, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        host, port = self._server.split(":")
        far_reader, far_writer = await asyncio.open_connection(host, port, limit=PIECE_BYTES)
        with contextlib.closing(far_writer):
            far_writer.write(request.text)
            size = await self._carry_body(request, reader, far_writer)
            self.traffic.bytes_written += size
            reply = await read_head(far_reader)
            await asyncio.sleep(self._link.round_trip_seconds)
            writer.write(reply.text)
            if request.words[0] != "HEAD":
                size = await self._carry_body(reply, far_reader, writer)
                self.traffic.bytes_read += size

    async def _carry_body(
        self, head: Head, reader: asyncio.StreamReader, writer: asyncio.StreamWriter | None
    ) -> int:
        if writer is None or head.fields.get("transfer-encoding") != "chunked":
            return await self._carry(int(head.fields.get("content-length", 0)), reader, writer)
        total, size = 0, -1
        while size != 0:
            writer.write(line := await reader.readuntil(b"\r\n"))
            size = int(line, 16)
            total += await self._carry(size + len(b"\r\n"), reader, writer)
        return total

    async def _carry(
        self, size: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter | None
    ) -> int:
        for start in range(0, size, PIECE_BYTES):
            piece = await reader.readexactly(min(PIECE_BYTES, size - start))
            await self._link.wait_for_turn(len(piece))
            if writer is not None:
                writer.write(piece)
                await writer.drain()
        return size
