"""APPROX against the quickest tuned peers, with the build included and with an index on disk."""

from collections.abc import Iterator, Sequence
from dataclasses import astuple, dataclass
from pathlib import Path

from matplotlib.figure import Figure

from bench.data.catalogue import DataSet
from bench.harness import Harness, Job
from bench.peers import tuning
from bench.peers.engine import Knobs
from bench.results import Table
from bench.timing import Command, Timing, against

RECALL_QUERIES = 2000
MODES = {"build": True, "index": False}


@dataclass(frozen=True)
class Point:
    engine: str
    timing: Timing
    recall: float
    worst_tenth: float

    @property
    def recalls(self) -> str:
        return f"{self.recall:.3f}, {self.worst_tenth:.2f}"


@dataclass(frozen=True)
class Race:
    data_set: str
    mode: str
    target: float
    ours: Point
    peers: list[Point]
    release: list[Point]
    """Empty if none was given."""


class Track:
    """One data set, with the indexes that have been built of it."""

    def __init__(self, harness: Harness, data: DataSet) -> None:
        self._harness = harness
        self._job = Job(data, tuning.K)
        self._truth = self._job.truth(RECALL_QUERIES)
        self._choices = [choice for choice in tuning.read_choices() if choice.data_set == data.folder.name]
        if not self._choices:
            raise SystemExit(f"the peers are not tuned for {data.folder.name}: run the suite `tune` first")
        self._built: set[Path] = set()

    def race(self, mode: str, target: float, peer_count: int) -> Race:
        with_build = MODES[mode]
        knobs = [choice.knobs for choice in tuning.quickest(self._choices, target, with_build)[:peer_count]]
        programs = self._harness.programs()
        joins = [self._nearjoin(name, program, target, with_build) for name, program in programs.items()]
        commands = [*joins, *(self._peer(each, with_build) for each in knobs)]
        timings = self._harness.time(*commands)
        for join in joins:
            self._truth.require_complete(join.out)
        engines = [*programs, *(each.engine for each in knobs)]
        points = [
            Point(engine, timing, self._truth.recall_of_result(out), self._truth.worst_tenth_of_result(out))
            for engine, timing, out in zip(engines, timings, (each.out for each in commands), strict=True)
        ]
        ours, *release = points[: len(joins)]
        return Race(self._job.data.folder.name, mode, target, ours, points[len(joins) :], release)

    def _nearjoin(self, name: str, program: Harness, target: float, with_build: bool) -> Command:
        build = program.nearjoin("index", "--base", self._job.data.base, out=f"index-{name}")
        options = ["--approx", "--recall", target, *([] if with_build else self._index_option(build))]
        return program.nearjoin("join", *self._job.arguments(), *options, out=f"{name}.parquet")

    def _peer(self, knobs: Knobs, with_build: bool) -> Command:
        out = f"index-{knobs.engine}-{knobs.lists}"
        build = self._harness.peer("index", "--base", self._job.data.base, knobs=knobs, out=out)
        index = [] if with_build else self._index_option(build)
        return self._harness.peer("join", *self._job.arguments(), *index, knobs=knobs)

    def _index_option(self, build: Command) -> list[object]:
        if build.out not in self._built:
            self._harness.run_once(build)
            self._built.add(build.out)
        return ["--index", build.out]


def _plot(races: Sequence[Race], title: str, path: Path) -> None:
    sets = list(dict.fromkeys(race.data_set for race in races))
    modes = list(dict.fromkeys(race.mode for race in races))
    figure = Figure(figsize=(3.2 * len(sets), 3 * len(modes) + 0.5), layout="constrained")
    grid = figure.subplots(len(modes), len(sets), squeeze=False)
    for row, mode in zip(grid, modes, strict=True):
        for axes, data_set in zip(row, sets, strict=True):
            curve = [race for race in races if (race.data_set, race.mode) == (data_set, mode)]
            lines = {"nearjoin": [race.ours for race in curve], "quickest peer": [*map(_best_peer, curve)]}
            for label, points in lines.items():
                axes.plot([p.recall for p in points], [p.timing.median for p in points], "o-", label=label)
            axes.set_title(f"{data_set}, {'build included' if MODES[mode] else 'built index'}", fontsize=10)
            axes.set(xlabel=f"recall@{tuning.K}", ylabel="seconds", ylim=(0, None))
    grid[0, 0].legend()
    figure.suptitle(title)
    figure.savefig(path, dpi=110)


def _best_peer(race: Race) -> Point:
    return min(race.peers, key=lambda point: point.timing.median)


def _races(harness: Harness, modes: Sequence[str], recalls: Sequence[float], peers: int) -> Iterator[Race]:
    for data in harness.named_sets():
        with harness.own_scratch() as for_set:
            track = Track(for_set, data)
            yield from (track.race(mode, recall, peers) for mode in modes for recall in recalls)


def run(harness: Harness, modes: Sequence[str], recalls: Sequence[float], peers: int) -> Table:
    header = ["set", "mode", "asked", "speed-up", "nearjoin s", "recall", "peer", "peer s", "recall"]
    table = Table([*header, *harness.release_header()])
    races = []
    for race in _races(harness, modes, recalls, peers):
        races.append(race)
        ours, peer = race.ours, _best_peer(race)
        speedup = peer.timing.median / ours.timing.median
        table.add(
            *(race.data_set, race.mode, race.target, f"{speedup:.1f}x", ours.timing, ours.recalls),
            *(peer.engine, peer.timing, peer.recalls),
            *against(ours.timing, [point.timing for point in race.release]),
            merit=speedup,
        )
        others = (f"{p.engine} {p.timing} s at {p.recalls}" for p in race.peers + race.release)
        table.note(f"{race.data_set}, {race.mode}, {race.target}: {'; '.join(others)}")
    table.note("Each recall is followed by that of the worst tenth of the queries.")
    if len(recalls) > 1:
        plot = harness.data_folder / "recall.png"
        _plot(races, f"Parquet to Parquet on {len(harness.cores)} cores", plot)
        table.note(f"Plot: {plot}")
    return table


def tune(harness: Harness, engines: Sequence[str]) -> Table:
    table = Table(["set", "mode", "engine", "lists", "probes", "refine", "core-seconds"])
    for data in harness.named_sets():
        choices = tuning.Tuner(data, harness.cores).tune(engines)
        tuning.replace_choices(choices)
        for mode, with_build in MODES.items():
            best = tuning.quickest(choices, 0.95, with_build)[0]
            table.add(data.folder.name, mode, *astuple(best.knobs), f"{best.cost(with_build):.0f}")
    table.note(f"The quickest at recall 0.95, as estimated from a sample. All are in {tuning.TUNED_FILE}.")
    return table
