"""Each night the base and the workers change, and one cluster refreshes an index and joins through it."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import INPUT
from index_workspace import Workspace
from oracle import live_rows, make_table
from series import SEEDS, Series
from vectors import clustered

FILE_ROWS = 4000
OPTIONS = [
    ["--where", "base.shop < query.shop AND score < 0.99"],
    ["--distinct-on", "shop"],
    ["--differ-on", "shop"],
    ["--base-where", "shop >= 100"],
    ["--min-score", 0.8],
    ["--base-columns", "shop"],
]
LAYOUTS = [[], [], ["--stripes", 7, "--stripe-by", "lists"], ["--passes", 2], ["--block-rows", 100]]


class Nights(Workspace):
    def __init__(self, series):
        super().__init__(series.nearjoin, series.folder)
        self.series, self.dice, self.next_id = series, series.dice, 0
        self.options = ["--base-columns", "shop", "--runs", 6]
        for _ in range(4):
            self.append()

    def new_rows(self, count):
        """They are long enough for the index to have codes."""
        ids = np.arange(self.next_id, self.next_id + count)
        self.next_id += count
        return make_table(np.tile(clustered(count, 0.1, self.next_id)[0], 8), ids, shop=ids * 7 % 1000)

    def append(self):
        self.add(f"{self.next_id:07}", self.new_rows(FILE_ROWS))

    def merge(self):
        file, count = self.dice.choice(sorted(self.base.iterdir())), self.dice.choice([10, 500])
        self.add(file.stem, pa.concat_tables([self.new_rows(count), pq.read_table(file)[2 * count :]]))

    def compact(self):
        """Every row moves."""
        rows, files = self.base_table()[::-1], sorted(self.base.iterdir())
        for number, file in enumerate(files):
            self.add(file.stem, rows[number :: len(files)])

    def change_fleet(self):
        up = len(self.series.up)
        lost = self.dice.randint(0, up - 1)
        self.series.replace(lost, by=max(0, self.dice.randint(2, 5) - (up - lost)))

    def maybe_change_fleet(self):
        if self.dice.random() < 0.4:
            self.change_fleet()

    def assert_index_has_each_row(self):
        ids = live_rows(DeltaTable(self.index))["id"]
        assert ids.sort().equals(self.base_table()["id"].sort())

    def refresh(self):
        self.maybe_change_fleet()
        command = ["index", "--base", self.base, "--out", self.index, *self.options]
        self.series.run(command, self.maybe_change_fleet)
        self.assert_index_has_each_row()

    def refresh_without(self, pattern):
        """One such file is out of sight for a while, so the refresh may refuse."""
        if files := sorted(self.companion("").glob(pattern)):
            file = self.dice.choice(files)
            hidden = file.rename(self.series.folder / "hidden")
            assert self.build(*self.options, code=None).returncode in (0, INPUT)
            hidden.rename(file)
            self.assert_index_has_each_row()

    def join_on_cluster(self, is_exact):
        """An exact join must also equal the one that reads the base."""
        pq.write_table(self.new_rows(self.dice.choice([150, 5000])), self.queries_file)
        join = ["--queries", self.queries_file, "--base", self.base, "-k", 5]
        join += [word for option in OPTIONS if self.dice.random() < 0.25 for word in option]
        index = ["--index", self.index]
        if not is_exact:
            join += ["--approx", *self.dice.choice([["--nprobe", 3], ["--recall", 0.8]])]
        digest = self.series.digest_alone(join if is_exact else join + index)
        self.maybe_change_fleet()
        join += index + self.dice.choice(LAYOUTS)
        return self.series.assert_join_gives(digest, join, self.maybe_change_fleet)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_night_equals_the_join_on_one_machine(start_cluster, tmp_path, seed):
    cluster = start_cluster(4, "--threads", 1 + seed % 2, "--memory", "512M", "--cache", tmp_path / "cache")
    nights = Nights(Series(cluster, tmp_path, seed))
    nights.refresh()
    reports = []
    for hiding in ([], ["--deletion-vectors"]):
        nights.options += hiding
        for change in nights.dice.sample([nights.append, nights.merge, nights.compact], 3):
            change()
            nights.refresh()
            reports += [nights.join_on_cluster(is_exact) for is_exact in (True, False)]
            for pattern in ("_moves-*", "deletion_vector_*"):
                nights.refresh_without(pattern)
    assert any(report["bytes_from_cache"] > 0 for report in reports)
