"""The record of a fault test: one JSON object a line. Times are Unix seconds on the clients' machine."""

import json
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, TypeVar

FORMAT_VERSION = 1
RECORD_NAME = "record.jsonl"
PATIENCE_SECONDS = 60
"""How long each client is told to wait for a leader."""
NO_JOB = ""
"""In a history, a version that must change no rows: a failed job's withdrawal, or a new table property."""
KILL_STORE, PAUSE_STORE, STORE_RETURNS = "kill store", "pause store", "store returns"
STORE_IS_SLOW = "slow store"
STATE_READ_ONLY, STATE_WRITABLE = "state turns read-only", "state takes writes again"
"""The names of the faults that begin and end a time in which no job can be accepted."""


def is_one_file(out: str) -> bool:
    return out.endswith(".parquet")


def digest_of_partitions(digests: dict[str, str]) -> str:
    """A table with no partitions has one, named ''."""
    return ",".join(f"{name}:{digest}".removeprefix(":") for name, digest in sorted(digests.items()))


@dataclass
class Reference:
    """What a recipe gives in one undisturbed process, and where brute force disagrees with that."""

    recipe: str
    method: str
    rows: int
    digest: str
    flaws: list[str]
    bytes_read: int = 0
    hides_rows: bool = False


@dataclass
class Job:
    id: str
    recipe: str
    out: str
    on_cluster: bool = True
    partition: str = ""


@dataclass
class Call:
    """One run of the program."""

    job: str
    words: list[str]
    start: float
    end: float
    exit_code: int | None
    """None if the run killed this client on purpose, or at its deadline."""
    reply: dict[str, Any]
    stderr: str = ""

    @property
    def has_outcome(self) -> bool:
        return self.reply.get("state") in ("committed", "failed", "cancelled", "superseded")

    @property
    def met_read_only_store(self) -> bool:
        return (
            self.exit_code != 0
            and "state" not in self.reply
            and "Read-only file system" in self.stderr + str(self.reply)
        )


@dataclass
class Read:
    """One read of a whole table. `version` is None if there was no table or log, or that gave an error."""

    out: str
    latest: bool
    start: float
    end: float = 0
    version: int | None = None
    rows: int = 0
    digest: str = ""
    error: str = ""


@dataclass
class Inventory:
    """One look at the files of all of a table's versions."""

    out: str
    start: float
    end: float
    latest: int
    lacking: dict[str, str]
    """For each version that is not whole, one of the files that are gone."""


@dataclass
class History:
    """The job that wrote each version of a table, by its log at the end of the run."""

    out: str
    jobs: list[str]
    withdrawn: list[str] = field(default_factory=list)
    """The job that each withdrawal names. The other versions without a job set a table property."""


@dataclass
class Overwrite:
    """An input file of an accepted job got other rows."""

    job: str
    file: str


@dataclass
class Fault:
    name: str
    target: str
    start: float
    activity: str = ""
    """For the first fault of a burst, what `status` had just shown a job to be doing."""


@dataclass
class BadWorker:
    """It had a lasting defect all through the load."""

    address: str


@dataclass
class WholeFleet:
    """So many workers were up when the job went to coordinators that had just restarted."""

    job: str
    workers: int


@dataclass
class InOrder:
    """By the clients' own clock, the later job was submitted after the other, and last for their table."""

    earlier: str
    later: str


@dataclass
class Crash:
    """A node ended, and no fault had killed it."""

    node: str
    log: str
    exit_status: int | None = None
    """Its exit code, or minus its signal."""


@dataclass
class SecretSearch:
    places: int
    found_in: list[str]


Event = (
    Reference
    | Job
    | Call
    | Read
    | Inventory
    | History
    | Overwrite
    | Fault
    | BadWorker
    | WholeFleet
    | InOrder
    | Crash
    | SecretSearch
)
_KINDS = {kind.__name__: kind for kind in Event.__args__}
_Kind = TypeVar("_Kind")


@dataclass
class Record:
    events: list[Event] = field(default_factory=list)

    def all(self, kind: type[_Kind]) -> list[_Kind]:
        return [event for event in self.events if isinstance(event, kind)]

    @staticmethod
    def load(path: Path) -> "Record":
        header, *lines = map(json.loads, path.read_text().splitlines())
        if header != {"format_version": FORMAT_VERSION}:
            raise ValueError(f"{path} is not a record of format version {FORMAT_VERSION}")
        return Record([_KINDS[line.pop("kind")](**line) for line in lines])


class Recorder:
    """Any thread may add events. Each is written at once, so a run that hangs leaves its record."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        path.write_text(json.dumps({"format_version": FORMAT_VERSION}) + "\n")

    def add(self, event: Event) -> None:
        with self._lock, self._path.open("a") as file:
            print(json.dumps({"kind": type(event).__name__} | asdict(event)), file=file)
