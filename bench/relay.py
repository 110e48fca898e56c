"""TCP relays on loopback that stand in for a long or narrow link."""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Awaitable, Callable

PIECE_BYTES = 1 << 18
PIECES_IN_FLIGHT = 64


@functools.cache
def relay_loop() -> asyncio.AbstractEventLoop:
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


def listen(host: str, serve: Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]) -> str:
    """Serves each connection to a free port, whose address it returns, on the relays' thread."""
    listening = asyncio.start_server(serve, host, 0, limit=PIECE_BYTES, backlog=4096)
    server = asyncio.run_coroutine_threadsafe(listening, relay_loop()).result()
    return f"{host}:{server.sockets[0].getsockname()[1]}"


class Link:
    """All connections through one link share its rate, and each direction gets half its round trip."""

    def __init__(self, round_trip_seconds: float, bytes_per_second: float = float("inf")) -> None:
        self.round_trip_seconds = round_trip_seconds
        self.bytes_carried = 0
        self._rate = bytes_per_second
        self._free_at = 0.0

    async def wait_for_turn(self, size: int) -> None:
        """Returns once that many bytes have had their share of the rate."""
        self.bytes_carried += size
        # A timer wakes late, and the link should not count as idle meanwhile.
        self._free_at = max(self._free_at, time.monotonic() - 0.002) + size / self._rate
        await asyncio.sleep(self._free_at - time.monotonic())

    def expose(self, address: str) -> str:
        """Returns an address that reaches `address` by way of this link."""
        host, port = address.split(":")

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                far_reader, far_writer = await asyncio.open_connection(host, port, limit=PIECE_BYTES)
                with contextlib.closing(far_writer):
                    await asyncio.gather(self._carry(reader, far_writer), self._carry(far_reader, writer))

        return listen(host, serve)

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        pieces: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(PIECES_IN_FLIGHT)

        async def take() -> None:
            with contextlib.suppress(OSError):
                while piece := await reader.read(PIECE_BYTES):
                    await self.wait_for_turn(len(piece))
                    await pieces.put((time.monotonic() + self.round_trip_seconds / 2, piece))
            await pieces.put((0, b""))

        taking = asyncio.create_task(take())
        try:
            while (due := await pieces.get())[1]:
                await asyncio.sleep(due[0] - time.monotonic())
                writer.write(due[1])
                await writer.drain()
            writer.write_eof()
        finally:
            taking.cancel()
