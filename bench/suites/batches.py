"""A few queries against a stored index, beside the quickest Faiss with its index mapped."""

from dataclasses import replace

from bench.data.catalogue import DataSet
from bench.harness import Harness, Job
from bench.peers import tuning
from bench.results import Table
from bench.tables import as_table, read_vectors, write_table
from bench.timing import against

SIZES = [100, 2000, 20_000]
RECALL_QUERIES = 1000


def _add_rows(harness: Harness, data: DataSet, table: Table) -> None:
    choices = [each for each in tuning.read_choices() if each.data_set == data.folder.name]
    ranked = (each.knobs for each in tuning.quickest(choices, 0.95, with_build=False))
    knobs = next(
        each for each in ranked if each.engine.startswith("faiss") and "big-batch" not in each.engine
    )
    programs = harness.programs()
    builds = [
        each.nearjoin("index", "--base", data.base, out=f"index-{name}") for name, each in programs.items()
    ]
    builds.append(harness.peer("index", "--base", data.base, knobs=knobs, out="index-peer"))
    for build in builds:
        harness.run_once(build)
    queries = as_table(read_vectors(data.queries))
    for size in SIZES:
        job = Job(DataSet(harness.scratch / str(size)))
        write_table(job.data.queries, queries.slice(0, size))
        job.data.base.symlink_to(data.base)
        inputs = ["--queries", job.data.queries, "--base", data.base, "-k", job.k, "--index"]
        joins = [
            each.nearjoin("join", *inputs, build.out, "--approx", out=f"{name}.parquet")
            for (name, each), build in zip(programs.items(), builds, strict=False)
        ]
        faiss = harness.peer("join", *inputs, builds[-1].out, knobs=knobs)
        ours, *release, peer = harness.time(
            *joins, replace(faiss, environment={**faiss.environment, "MAP_INDEX": "1"})
        )
        truth = job.truth(RECALL_QUERIES)
        truth.require_complete(joins[0].out)
        recall, of_peer = (f"{truth.recall_of_result(command.out):.3f}" for command in (joins[0], faiss))
        table.add(data.folder.name, size, ours, recall, peer, of_peer, *against(ours, release))


def run(harness: Harness) -> Table:
    table = Table(["set", "queries", "nearjoin s", "recall", "Faiss s", "recall", *harness.release_header()])
    for data in harness.named_sets():
        with harness.own_scratch() as for_set:
            _add_rows(for_set, data, table)
    return table
