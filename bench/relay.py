"""TCP relays on loopback that stand in for a long or narrow link."""

import asyncio
import contextlib
import threading
import time

PIECE_BYTES = 1 << 18
PIECES_IN_FLIGHT = 64


class Link:
    """All connections through one link share its rate, and each direction gets half its round trip."""

    def __init__(self, round_trip_seconds: float, bytes_per_second: float = float("inf")) -> None:
        self._delay = round_trip_seconds / 2
        self._rate = bytes_per_second
        self._free_at = 0.0
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def expose(self, address: str) -> str:
        """Returns an address that reaches `address` by way of this link."""
        host, port = address.split(":")

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                far_reader, far_writer = await asyncio.open_connection(host, port, limit=PIECE_BYTES)
                with contextlib.closing(far_writer):
                    await asyncio.gather(self._carry(reader, far_writer), self._carry(far_reader, writer))

        listening = asyncio.start_server(serve, host, 0, limit=PIECE_BYTES, backlog=4096)
        server = asyncio.run_coroutine_threadsafe(listening, self._loop).result()
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        pieces: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(PIECES_IN_FLIGHT)

        async def take() -> None:
            with contextlib.suppress(OSError):
                while piece := await reader.read(PIECE_BYTES):
                    self._free_at = max(self._free_at, time.monotonic()) + len(piece) / self._rate
                    await pieces.put((self._free_at + self._delay, piece))
                    await asyncio.sleep(self._free_at - time.monotonic())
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
