"""A base, its index and a join, for the tests of indexes."""

import json
import shlex
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from harness import INPUT
from oracle import brute_force, live_rows, make_table, read_rows
from vectors import clustered

K = 5
ALL_LISTS = ["--approx", "--nprobe", 10_000]
BY_LISTS = ["--stripe-by", "lists", "--stripes", 2]


class Workspace:
    def __init__(self, nearjoin, folder):
        self.nearjoin = nearjoin
        self.base, self.index, self.out = folder / "base", folder / "index", folder / "out"
        self.queries_file = folder / "queries.parquet"
        self.base.mkdir()
        self.set_queries(clustered(40, 0.2, seed=0)[0])

    def set_queries(self, vectors):
        self.queries = make_table(vectors)
        pq.write_table(self.queries, self.queries_file)

    def add(self, name, table):
        pq.write_table(table, self.base / f"{name}.parquet")

    def add_rows(self, name, rows, world=0):
        """A file with no ids, so that a row's id is its position."""
        self.add(name, make_table(clustered(rows, 0.08, ord(name), world)[0]).drop_columns("id"))

    def base_table(self):
        table = pa.concat_tables(map(pq.read_table, sorted(self.base.iterdir())))
        return table if "id" in table.column_names else table.append_column("id", [np.arange(len(table))])

    def build(self, *options, **how):
        return self.nearjoin.run("index", "--base", self.base, "--out", self.index, *options, **how)

    def join(self, *options, **how):
        inputs = ["--queries", self.queries_file, "--base", self.base, "--index", self.index]
        return self.nearjoin.run("join", *inputs, "--out", self.out, "-k", K, *options, **how)

    def assert_exact_with_all_lists(self, *options, **expected):
        self.join(*ALL_LISTS, *options)
        assert read_rows(self.out) == brute_force(self.queries, self.base_table(), K, **expected)

    def files(self):
        return set(DeltaTable(self.index).file_uris())

    def rows_in(self, files):
        return sum(pq.read_metadata(file).num_rows for file in files)

    def assert_live_rows_are_the_bases(self):
        wanted = sorted(self.base_table()["vector"].to_pylist())
        for rows in [live_rows(DeltaTable(self.index)), pl.read_delta(str(self.index)).to_arrow()]:
            assert sorted(rows["vector"].to_pylist()) == wanted

    def allow_deletion_vectors(self, allow=True):
        table, wanted = DeltaTable(self.index), {"delta.enableDeletionVectors": str(allow).lower()}
        if not wanted.items() <= table.metadata().configuration.items():
            table.alter.set_table_properties(wanted)

    def admit_other_writers(self):
        """As 0.4.0 did while rows were hidden."""
        protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
        protocol |= dict.fromkeys(["readerFeatures", "writerFeatures"], ("deletionVectors",))
        entry = self.index / f"_delta_log/{DeltaTable(self.index).version() + 1:020}.json"
        entry.write_text(json.dumps({"protocol": protocol}) + "\n")

    def follow_hint(self, *options):
        """Runs the command that a refused join suggests. Returns the error, and the index that it wrote."""
        error = self.join(*options, code=INPUT).stderr
        command = shlex.split(error.split("with: nearjoin ")[1])
        self.nearjoin.run(*command)
        return error, Path(command[command.index("--out") + 1])

    def companion(self, name):
        return self.index / DeltaTable(self.index).metadata().configuration["nearjoin.companions"] / name


def assert_joins_give(work, base, *options, **expected):
    for method in (ALL_LISTS, BY_LISTS):
        work.join(*method, *options)
        assert read_rows(work.out) == brute_force(work.queries, base, K, **expected)


def assert_rows_come_from_the_index(work, *options):
    """Spoils the index's files, which a join that reads the base would not notice."""
    for file in work.index.glob("data/*/*.pq"):
        file.write_bytes(bytes(file.stat().st_size))
    assert str(work.index) in work.join(*ALL_LISTS, *options, code=INPUT).stderr


def add_folder(work, name, rows):
    (work.base / name).mkdir()
    pq.write_table(rows, work.base / name / "rows.parquet")
