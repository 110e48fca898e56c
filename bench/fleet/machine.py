"""What one machine knows of the fleet, and the processes that it has started."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.read_once import Store, StoreError

USER = "fleet"


def ticks(seconds: float, gap: float = 0.5) -> Iterator[float]:
    """The seconds so far, at once and then after each gap."""
    start = time.monotonic()
    yield 0
    while time.monotonic() - start < seconds:
        time.sleep(gap)
        yield time.monotonic() - start


def process_fields(pid: int | str) -> list[str]:
    """Those of /proc/PID/stat, from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


@dataclass
class Processes:
    """Each has a name, which is also that of its log."""

    home: Path
    STATE, USER_TICKS, SYSTEM_TICKS, THREADS, BIRTH, PAGES = 0, 11, 12, 17, 19, 21

    def names(self) -> list[str]:
        return [file.stem for file in self.home.glob("*.pid")]

    def pid(self, name: str) -> int | None:
        with suppress(OSError, ValueError):
            pid, birth = (self.home / f"{name}.pid").read_text().split()
            fields = process_fields(pid)
            if fields[self.BIRTH] == birth and (fields[self.STATE], fields[self.THREADS]) != ("Z", "1"):
                return int(pid)
        return None

    def kill(self, name: str) -> None:
        while pid := self.pid(name):
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
            time.sleep(0.02)

    def start(self, name: str, command: Sequence[object], **environment: str) -> None:
        """It replaces any other of that name, and outlives this process."""
        self.kill(name)
        with (self.home / f"{name}.log").open("ab") as log:
            child = subprocess.Popen(
                list(map(str, command)),
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.home / f"{name}.pid").write_text(f"{child.pid} {process_fields(child.pid)[self.BIRTH]}")

    def start_step(self, name: str, *words: object) -> None:
        self.start(name, [sys.executable, "-m", "bench.fleet", self.home, *words])


@dataclass
class Machine:
    home: Path
    host: str
    index: int
    workers: int
    stores: list[str]
    coordinators: list[str]
    sizes: list[str]
    bucket: str
    method: list[str]

    @classmethod
    def load(cls, home: Path) -> "Machine":
        return cls(home, **json.loads((home / "machine").read_text()))

    @property
    def processes(self) -> Processes:
        return Processes(self.home)

    @property
    def lake(self) -> str:
        return f"s3://{self.bucket}"

    @property
    def program(self) -> Path:
        return self.home / "bin/nearjoin"

    @property
    def secret(self) -> str:
        return (self.home / "secret").read_text()

    def cluster(self, keys: str = "client") -> list[object]:
        return ["--cluster", ",".join(self.coordinators), "--credentials", self.home / f"keys/{keys}.json"]

    def connect(self, address: str, attempts: int) -> Store:
        """Programs that start from now on use that server too."""
        for name in [
            name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")
        ]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{address}",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID=USER,
            AWS_SECRET_ACCESS_KEY=self.secret,
            AWS_EC2_METADATA_DISABLED="true",
        )
        return Store([], attempts, timeout=10 * attempts)

    def store(self, turn: int = 0) -> Store:
        """Connects to this machine's own server or, if that does not answer, to one of another set."""
        for skipped in range(turn, turn + 4):
            address = self.stores[(self.index + 7 * skipped) % len(self.stores)]
            with suppress(StoreError):
                self.connect(address, attempts=1).get(f"/{self.bucket}/ready")
                return self.connect(address, attempts=6)
        raise StoreError("no server of the store answers")

    def nearjoin(self, *words: object) -> Any:
        """What the command prints as JSON, which may be an error."""
        command = [str(word) for word in (self.program, *words, "--json")]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        silence = {"error": {"message": f"exit code {ended.returncode}: {ended.stderr[-300:]}"}}
        return json.loads(ended.stdout) if ended.stdout else silence

    def keep(self, name: str, record: Any) -> Any:
        """Saves the record for `logs`, and ends the command if it is an error."""
        (self.home / f"{name}.json").write_text(json.dumps(record))
        if "error" in record:
            raise SystemExit("\n".join([*record.get("faults", []), record["error"]["message"]]))
        return record
