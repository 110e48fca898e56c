"""Workers keep an index's files between nights, and nothing that befalls those copies changes a row."""

import json
import os
import shutil
import signal
from pathlib import Path

import defects
import numpy as np
import pytest
from harness import INPUT, USAGE
from index_workspace import ALL_LISTS, K, Workspace
from minio import Minio
from oracle import brute_force, make_table, read_rows
from s3_front import s3_front
from vectors import clustered

# With a condition, even these few queries read every vector, as a night's do.
LIKE_MANY = ["--where", "score > -2"]


def wide(rows, seed):
    """500 of them make a run of an index."""
    return np.tile(clustered(rows, 0.08, seed)[0], 64)


class Nights(Workspace):
    """Each join has a new cluster, so only the caches outlast it."""

    def __init__(self, nearjoin, start_cluster, folder):
        super().__init__(nearjoin, folder)
        self.start_cluster, self.cache = start_cluster, folder / "cache"
        self.set_queries(wide(3, seed=0))

    def index_more(self, name, rows, seed):
        self.add(name, make_table(wide(rows, seed)).drop_columns("id"))
        self.build()
        self.join_without_index()

    def join_without_index(self):
        self.nearjoin.run(
            "join", "--queries", self.queries_file, "--base", self.base, "--out", self.out, "-k", K
        )
        self.without_index = read_rows(self.out)

    def refresh(self, name, rows, seed):
        """Replaces that file, and returns the report of the cluster's refresh."""
        self.add(name, make_table(wide(rows, seed)).drop_columns("id"))
        self.join_without_index()
        cluster = self.start_cluster(4, "--threads", 1, "--cache", self.cache)
        report = json.loads(self.build("--deletion-vectors", "--cluster", cluster.file, "--json").stdout)
        cluster.down()
        return report

    def run(self, *options, workers=4, up=(), batch=LIKE_MANY):
        """Returns the share of the bytes that came from the store."""
        cluster = self.start_cluster(workers, "--threads", 1, "--cache", self.cache, *up)
        inputs = ["--queries", self.queries_file, "--base", self.base, "--index", self.index, *batch]
        report = self.nearjoin.json(
            "join", *inputs, "--out", self.out, "-k", K, "--cluster", cluster.file, *options
        )
        cluster.down()
        if "--approx" not in options:
            assert read_rows(self.out) == self.without_index
        return report["bytes_read"] / (report["bytes_read"] + report["bytes_from_cache"])

    def pieces(self):
        return sorted(self.cache.glob("*/*"))

    def damage(self, first, last, every=1 << 30):
        """Cuts each piece short, blanks it or flips bits, from a place between those shares of it."""
        random = np.random.default_rng(1)
        for number, piece in enumerate(self.pieces()):
            content = np.fromfile(piece, np.uint8)
            place = int(len(content) * random.uniform(first, last))
            content[place::every] ^= 1 << int(random.integers(8))
            piece.write_bytes([content[:place], bytes(len(content)), content][number % 3])


@pytest.fixture
def nights(nearjoin, start_cluster, tmp_path):
    made = Nights(nearjoin, start_cluster, tmp_path)
    made.index_more("a", 12_000, seed=1)
    assert made.run() == 1
    return made


def test_the_second_night_reads_only_what_a_refresh_wrote(nights):
    assert nights.run() < 0.01
    nights.index_more("b", 120, seed=2)
    assert nights.run() < 0.03
    assert read_rows(nights.out) == brute_force(nights.queries, nights.base_table(), K)


def test_a_cluster_keeps_what_it_writes_and_refreshes_from_that(nearjoin, start_cluster, tmp_path):
    nights = Nights(nearjoin, start_cluster, tmp_path)
    nights.add("a", make_table(wide(12_000, seed=1)).drop_columns("id"))
    nights.refresh("b", 120, seed=2)
    report = nights.refresh("b", 120, seed=3)
    assert report["bytes_read"] < 1.2 * wide(120, seed=3).nbytes
    assert nights.run() < 0.01


def test_a_join_needs_no_file_of_a_run_that_any_cache_has(nearjoin, start_cluster, tmp_path):
    nights = Nights(nearjoin, start_cluster, tmp_path)
    vectors = wide(12_000, seed=1)
    for kept in (vectors, np.delete(vectors, np.s_[::100], axis=0)):
        nights.add("a", make_table(kept).drop_columns("id"))
        nights.refresh("b", 120, seed=2)
    for pattern in ("deletion_vector_*", "_moves-*"):
        files = list(nights.index.rglob(pattern))
        assert files
        for file in files:
            file.write_bytes(b"")
    assert nights.run() < 0.01
    for piece in list(nights.cache.glob("worker-[12]/*")):
        piece.rename(nights.cache / "worker-0" / piece.name)
    assert nights.run() < 0.01


def test_damaged_pieces_are_not_lent(nights):
    nights.damage(0.17, 0.33)
    assert nights.run(workers=6) > 0.9
    assert nights.run(workers=6) < 0.01


def test_a_join_does_not_wait_for_a_lender_that_has_stopped(nearjoin, start_cluster, tmp_path):
    nights, lenders = Nights(nearjoin, start_cluster, tmp_path), []

    def pause_before_loading(exchange):
        for lender in lenders if exchange.path.endswith("_lists.bin") else []:
            cluster.pause(lender)
        exchange.pass_on()

    with Minio(tmp_path / "minio") as minio, s3_front(minio, pause_before_loading) as env:
        nights.index = f"{minio.new_bucket()}/index"
        nearjoin.env |= env
        nights.index_more("a", 12_000, seed=1)
        nights.run(workers=1)
        cluster = start_cluster(4, "--threads", 1, "--cache", nights.cache)
        lenders += [
            worker
            for worker in cluster.workers
            if str(nights.cache / "worker-0")
            in map(os.path.realpath, Path(f"/proc/{worker['pid']}/fd").iterdir())
        ]
        report = json.loads(nights.join("--cluster", cluster.file, *LIKE_MANY, *ALL_LISTS, "--json").stdout)
    assert read_rows(nights.out) == nights.without_index
    assert json.loads(next(cluster.folder.rglob("plan.json")).read_text())["layout"]["loans"]
    assert report["workers_lost"] > 0


@pytest.mark.parametrize("hangs_in", ["index", "join"])
def test_a_worker_does_without_its_cache_while_that_hangs(nearjoin, start_cluster, tmp_path, hangs_in):
    nights, switch = Nights(nearjoin, start_cluster, tmp_path), tmp_path / "switch"
    nights.add("first", make_table(wide(1500, seed=1)).drop_columns("id"))
    nights.join_without_index()
    env = defects.hanging_disk(nights.cache, switch)
    cluster = start_cluster(1, "--threads", 1, "--cache", nights.cache, env=env)
    if hangs_in == "index":
        switch.touch()
    nights.build("--cluster", cluster.file)
    switch.touch()
    inputs = ["--queries", nights.queries_file, "--base", nights.base, "--index", nights.index, *LIKE_MANY]
    report = nearjoin.json("join", *inputs, "--out", nights.out, "-k", K, "--cluster", cluster.file)
    assert report["bytes_from_cache"] == 0
    assert read_rows(nights.out) == nights.without_index


def test_a_refresh_takes_nothing_from_damaged_old_or_foreign_pieces(nights, tmp_path):
    nights.refresh("b", 600, seed=2)
    shutil.copytree(nights.cache, tmp_path / "saved")
    nights.damage(0.1, 0.12, every=200)  # The rows' numbers follow their codes.
    nights.refresh("b", 600, seed=3)
    nights.run()
    for piece, other in zip(nights.pieces(), sorted(tmp_path.glob("saved/*/*"))[::-1], strict=False):
        shutil.copy(other, piece)
    nights.refresh("a", 9000, seed=1)
    nights.run()


def test_a_refresh_does_not_wait_for_the_home_of_a_run_that_has_stopped(nights):
    nights.add("b", make_table(wide(120, seed=2)).drop_columns("id"))
    nights.join_without_index()
    cluster = nights.start_cluster(4, "--threads", 1, "--cache", nights.cache)
    cluster.signal(cluster.workers[0], signal.SIGSTOP)
    nights.build("--cluster", cluster.file)
    cluster.signal(cluster.workers[0], signal.SIGCONT)
    cluster.down()
    assert nights.run() < 0.01


def test_a_further_copy_of_a_stripe_comes_from_the_cache_that_has_it(nights):
    assert nights.run("--copies", 2) < 0.01


def test_each_pass_reads_from_the_caches(nights):
    assert nights.run("--passes", 2) < 0.1


def test_approx_has_the_rows_of_a_join_without_a_cache(nights):
    nights.join("--approx", "--nprobe", 2)
    rows = read_rows(nights.out)
    assert nights.run("--approx", "--nprobe", 2) < 0.01
    assert read_rows(nights.out) == rows


@pytest.mark.parametrize("rows", [10_000, 32_000], ids=["a run to a stripe", "several"])
def test_a_changed_fleet_reads_only_what_no_cache_has(nearjoin, start_cluster, tmp_path, rows):
    nights = Nights(nearjoin, start_cluster, tmp_path)
    nights.index_more("a", rows, seed=1)
    nights.run()
    shutil.rmtree(nights.cache / "worker-1")
    assert 0.2 < nights.run() < 0.3
    assert nights.run(workers=5) < 0.01
    assert len(list(nights.cache.glob("worker-4/*"))) > 0.1 * len(nights.pieces())
    assert nights.run(workers=3) < 0.3


def test_caches_may_be_swapped_or_old(nights, tmp_path):
    shutil.copytree(nights.cache, tmp_path / "saved")
    nights.index_more("b", 1200, seed=2)
    nights.run()
    shutil.rmtree(nights.cache)
    for worker in range(4):
        shutil.copytree(tmp_path / f"saved/worker-{worker}", nights.cache / f"worker-{3 - worker}")
    assert 0.05 < nights.run() < 0.15


def test_an_index_that_is_built_again_takes_nothing_from_the_old_one(nights):
    old = nights.pieces()
    shutil.rmtree(nights.index)
    nights.index_more("a", 12_000, seed=2)
    assert nights.run() == 1
    assert not set(old) & set(nights.pieces())


def test_pieces_that_are_cut_short_blank_or_flipped_are_fetched_again(nights):
    nights.damage(0.17, 0.33)  # These joins read neither the codes at the start nor the digests at the end.
    assert nights.run() > 0.9
    assert nights.run() < 0.01


def test_a_small_batch_fetches_damaged_codes_again(nights):
    nights.run(batch=[])
    assert nights.run(batch=[]) < 0.05
    nights.damage(0.01, 0.08)
    damaged = {piece: piece.read_bytes() for piece in nights.cache.glob("*/*-0.*")}  # Each file's first.
    assert len(damaged) > 20
    nights.run(batch=[])
    assert [piece for piece, content in damaged.items() if piece.read_bytes() == content] == []
    assert nights.run(batch=[]) < 0.05


def test_a_full_cache_keeps_its_bound(nights):
    bound = sum(piece.stat().st_size for piece in nights.pieces()) // 8
    assert 0.4 < nights.run(up=["--cache-size", bound]) <= 1
    for folder in nights.cache.iterdir():
        assert bound / 2 < sum(piece.stat().st_size for piece in folder.iterdir()) <= bound


@pytest.mark.parametrize(("place", "batch"), [(5000, []), (900_000, LIKE_MANY)], ids=["codes", "vectors"])
def test_damage_in_the_store_does_not_outlast_its_repair(nights, place, batch):
    shutil.rmtree(nights.cache)
    file = max(nights.index.rglob("lists-*.pq"), key=lambda file: file.stat().st_size)
    content = file.read_bytes()
    file.write_bytes(content[:place] + b"wrong" + content[place + 5 :])
    cluster = nights.start_cluster(2, "--cache", nights.cache)
    assert file.name in nights.join("--cluster", cluster.file, *batch, code=INPUT).stderr
    cluster.down()
    file.write_bytes(content)
    nights.run(workers=2, batch=batch)


@pytest.mark.parametrize("options", [["--cache", "s3://bucket/cache"], ["--cache-size", "1G"]])
def test_a_cache_needs_a_folder(nearjoin, tmp_path, options):
    up = ["cluster", "up", "--workers", 1, "--dir", tmp_path]
    assert "--cache" in nearjoin.run(*up, *options, code=USAGE).stderr


def test_a_tiny_join_through_an_index_beside_another_job(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(
        4, "--threads", 1, "--memory", "400M", "--cache", tmp_path / "cache", "--cache-size", "64M"
    )
    nearjoin.run(
        "generate", "--out", tmp_path / "in", "--base-rows", 90_000, "--query-rows", 4000, "--dims", 64
    )
    base, index = ["--base", tmp_path / "in/base"], tmp_path / "index"
    nearjoin.run("index", *base, "--lists", 100, "--runs", 60, "--out", index)
    join = ["join", "--queries", tmp_path / "in/queries", *base, "--approx", "--index", index]
    on_cluster = [*join, "--cluster", cluster.file]
    nearjoin.run(*on_cluster, "--out", tmp_path / "waiting", "--min-workers", 5, "--detach")
    nearjoin.run(*on_cluster, "--out", tmp_path / "beside")
    nearjoin.run(*join, "--out", tmp_path / "alone")
    assert len({nearjoin.json("digest", tmp_path / out)["digest"] for out in ("beside", "alone")}) == 1
