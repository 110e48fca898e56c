"""Refreshing an index after its base has changed."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from deltalake.exceptions import DeltaError
from harness import INPUT
from index_workspace import ALL_LISTS, K, Workspace
from oracle import brute_force, live_rows, make_table, read_rows, read_table, vectors_of
from vectors import clustered


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


def test_a_refresh_writes_only_what_changed_and_renumbers_rows(work):
    work.set_queries(vectors_of(work.queries)[:10])
    work.add_rows("b", 6000)
    work.add_rows("d", 110_000)
    work.build()
    work.allow_deletion_vectors()
    first = work.files()
    assert "Wrote 0 rows" in work.build().stdout
    assert work.files() == first

    for name in "ace":
        work.add_rows(name, 700)
    assert re.search("Wrote 2,100 rows to .*, and kept 116,000", work.build().stdout)
    second = work.files()
    assert first < second
    assert work.rows_in(second - first) == 2100

    (work.base / "b.parquet").unlink()
    work.add_rows("c", 900)
    work.add_rows("f", 4000)
    work.build()
    assert second < work.files()
    assert work.rows_in(work.files() - second) <= 4900
    work.nearjoin.run("clean", "--out", work.index, "--retention", "0s", "--delete")
    work.admit_other_writers()
    DeltaTable(work.index).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    work.assert_exact_with_all_lists()
    work.assert_live_rows_are_the_bases()


@pytest.mark.parametrize("row_ids", [False, True])
def test_a_refresh_keeps_the_rows_that_a_rewrite_only_moved(work, row_ids):
    random = np.random.default_rng(1)
    # Each vector occurs twice, so that positions break ties, and only the tag tells some rows apart.
    vectors = clustered(10_000, 0.08, seed=1)[0].repeat(2, axis=0)
    ids, tags = np.arange(20_000) // 4, np.array([f"tag {n % 3}" for n in range(20_000)])
    carrying = ["--base-columns", "tag", *(["--base-row-ids"] if row_ids else [])]
    for night in range(3):
        changed = random.choice(len(ids), 200, replace=False)
        vectors[changed[:100]] += 0.01
        tags[changed[100:]] = f"new {night}"
        table = make_table(vectors, ids, tag=tags).take(random.permutation(len(ids))[night * 50 :])
        work.add("a", table.drop_columns("id") if row_ids else table)
        before = work.files() if night else set()
        work.build(*carrying, "--runs", 4)
        if night:
            assert before < work.files()
            assert work.rows_in(work.files() - before) <= 250
        else:
            work.allow_deletion_vectors()
        work.assert_exact_with_all_lists(*carrying, base_columns=["tag"])

    work.add("b", work.base_table().slice(0, 7).drop_columns(["id"] if row_ids else []))
    work.build(*carrying, "--runs", 4)
    work.nearjoin.run("clean", "--out", work.index, "--retention", "0s", "--delete")
    work.assert_live_rows_are_the_bases()
    work.admit_other_writers()
    write_deltalake(work.index, live_rows(DeltaTable(work.index)), mode="overwrite")
    work.assert_exact_with_all_lists(*carrying, base_columns=["tag"])


@pytest.mark.parametrize("where", [[], ["--base-where", "serial >= 100"]])
def test_any_series_of_changes_leaves_an_index_of_the_base(work, cluster, where):
    random = np.random.default_rng(len(where))
    vectors = clustered(4000, 0.5, seed=1)[0].astype(np.float64)
    vectors[::3] = vectors[0]
    tags = pa.array([[n % 256, None] if n % 2 else None for n in range(4000)], pa.list_(pa.uint8()))
    kinds = pa.array(["new", "used"] * 2000).dictionary_encode()
    serials = np.arange(4000, dtype=np.uint64)
    rows = make_table(vectors, [f"row {n // 2}" for n in range(4000)], tags=tags, kind=kinds, serial=serials)
    options = ["--base-columns", "tags,kind,serial", "--cluster", cluster.file, "--allow-empty", *where]
    work.set_queries(vectors[:8])
    files = {name: np.arange(4000)[place::4] for place, name in enumerate("abcd")}
    serials_by_version = []
    for night in range(11):
        for name in "abcd" if night in (0, 8, 9) else random.choice(list("abcd"), 2):
            others = random.choice(4000, random.integers(60))
            files[name] = random.permutation(np.concatenate([files[name][random.integers(60) :], others]))
            work.add(name, rows.take(files[name]).slice(0, 0 if night == 8 else None))
        work.build("--lists", 8, "--runs", 6, "--allow-empty", *options)
        work.join(*ALL_LISTS, "--stripe-by", "lists", "--stripes", 3, "--allow-empty", *options)
        base = work.base_table()
        base = base.filter(base["serial"].to_numpy() >= 100) if where else base
        assert read_rows(work.out) == brute_force(
            work.queries, base, K, base_columns=["tags", "kind", "serial"]
        )
        serials_by_version.append(sorted(base["serial"].to_pylist()))
        if night == 2:
            work.allow_deletion_vectors()
            serials_by_version.append(serials_by_version[-1])
    for version, serials in enumerate(serials_by_version):
        assert sorted(live_rows(DeltaTable(work.index, version))["serial"].to_pylist()) == serials


@pytest.mark.parametrize("where", [[], ["--base-where", "serial >= 100"]])
def test_any_series_of_small_changes_leaves_an_index_of_the_base(work, start_cluster, tmp_path, where):
    cluster = start_cluster(3, "--threads", 1, "--cache", tmp_path / "cache")
    random = np.random.default_rng(len(where))
    vectors = np.tile(clustered(3000, 0.5, seed=1)[0], 4)
    rows = make_table(vectors, [f"row {n // 2}" for n in range(3000)], serial=np.arange(3000))
    options = ["--base-columns", "serial", "--cluster", cluster.file, *where]
    work.set_queries(vectors[:8])
    files = dict(enumerate(np.split(np.arange(3000), 60)))
    for night in range(16):
        for name in random.choice(64, 3) if night else list(files):
            kept = files.get(name, np.arange(0))[random.integers(80) :]
            files[name] = random.permutation(np.concatenate([kept, random.choice(3000, random.integers(50))]))
            work.add(f"{name:02}", rows.take(files[name]))
        work.build("--lists", 8, "--runs", 6, "--deletion-vectors", *options)
        work.join(*ALL_LISTS, *options)
        base = work.base_table()
        base = base.filter(base["serial"].to_numpy() >= 100) if where else base
        assert read_rows(work.out) == brute_force(work.queries, base, K, base_columns=["serial"])
        assert sorted(live_rows(DeltaTable(work.index))["serial"].to_pylist()) == sorted(
            base["serial"].to_pylist()
        )


def test_small_files_and_removed_rows_do_not_pile_up(work):
    options = ["--lists", 20, "--runs", 2]
    work.add_rows("a", 8000)
    for name in "bcdefghijklmnopq":
        work.add_rows(name, 200)
        work.build(*options)
        assert len(work.files()) <= 2 * 5
    work.allow_deletion_vectors()
    for name in "bcdefghijklmnop":
        (work.base / f"{name}.parquet").unlink()
        work.build(*options)
        assert work.rows_in(work.files()) <= len(work.base_table()) * 8 / 7
    work.assert_exact_with_all_lists()
    work.assert_live_rows_are_the_bases()


def test_compact_leaves_no_removed_row_in_any_file(work):
    work.add_rows("a", 5000)
    work.add_rows("b", 50)
    work.build("--lists", 10, "--runs", 2)
    work.allow_deletion_vectors()
    (work.base / "b.parquet").unlink()
    work.build("--lists", 10, "--runs", 2)
    assert (work.rows_in(work.files()), len(live_rows(DeltaTable(work.index)))) == (5050, 5000)
    work.build("--lists", 10, "--compact")
    assert work.rows_in(work.files()) == 5000
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize(("options", "forbids"), [([], False), (["--runs", 2], False), (["--runs", 2], True)])
def test_an_index_gets_no_deletion_vectors_unless_its_owner_asks(work, options, forbids):
    work.add_rows("a", 5000)
    work.add_rows("b", 50)
    work.build(*options)
    if forbids:
        work.allow_deletion_vectors(False)
    (work.base / "b.parquet").unlink()
    work.build(*options)
    assert len(read_table(work.index)) == 5000
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize("asking_night", [0, 1])
def test_deletion_vectors_are_asked_for_once(work, asking_night):
    for name, rows in zip("abc", [5000, 50, 50], strict=True):
        work.add_rows(name, rows)
    for night in range(3):
        if night > 0:
            (work.base / f"{'abc'[night]}.parquet").unlink()
        work.build("--runs", 2, *["--deletion-vectors"] * (night == asking_night))
        assert work.rows_in(work.files()) == 5100
        features = DeltaTable(work.index).protocol().reader_features or []
        assert ("deletionVectors" in features) == (night >= asking_night)
    work.assert_live_rows_are_the_bases()
    work.assert_exact_with_all_lists()


def test_a_small_change_reads_only_its_files_and_the_numbers_of_the_stored_rows(work):
    vectors = clustered(300_000, 0.08, seed=1)[0]
    work.add("a", make_table(vectors[3000:]).drop_columns("id"))
    work.set_queries(vectors[:40].copy())
    probes = []
    for night in range(3):
        vectors[night:3000:3] *= -1
        work.add("b", make_table(vectors[:3000]).drop_columns("id"))
        report = json.loads(work.build("--deletion-vectors", "--json").stdout)
        probes.append(
            json.loads(work.join("--approx", "--nprobe", 3, "--json").stdout)["recall"]["mean_probes"]
        )
    assert report["bytes_read"] < 2 * vectors[:3000].nbytes + 8 * 303_000
    assert report["kept_rows"] >= 297_000
    assert probes == [3, 3, 3]
    work.assert_exact_with_all_lists()


def test_queries_whose_lists_a_small_change_has_emptied_still_get_k_rows(work):
    apart = 10 + clustered(1000, 0, seed=2)[0]
    work.add_rows("a", 20_000)
    work.add("b", make_table(apart).drop_columns("id"))
    work.set_queries(apart[:20])
    work.build()
    (work.base / "b.parquet").unlink()
    for _ in range(2):
        work.build()
        work.join("--approx", "--nprobe", 1)
        assert len(read_rows(work.out)) == 20 * K


@pytest.mark.parametrize(("world", "retrains"), [(0, False), (9, True)])
def test_small_changes_add_up_to_new_lists_only_if_the_rows_drift(work, world, retrains):
    work.add_rows("a", 8000)
    work.build("--lists", 200)
    before = pq.read_table(work.companion("_centroids.parquet"))
    for name in "bcdefghi":
        work.add_rows(name, 500, world)
        work.build("--lists", 200)
        assert retrains or "drift" in json.loads(work.companion("_manifest.json").read_text())
    assert (pq.read_table(work.companion("_centroids.parquet")) != before) == retrains


def test_runs_that_come_due_together_are_folded_over_several_nights(work):
    work.add_rows("a", 19_500)
    written = []
    for night in range(20):
        work.add("b", make_table(clustered(500, 0.08, seed=night)[0]).drop_columns("id"))
        report = json.loads(work.build("--runs", 32, "--deletion-vectors", "--json").stdout)
        written.append(20_000 - report["kept_rows"])
        assert work.rows_in(work.files()) < 1.4 * 20_000
    assert max(written[1:]) < 0.15 * 20_000
    actions = pq.read_table(work.index / f"_delta_log/{19:020}.checkpoint.parquet").flatten()
    of_old_vectors = actions["remove.path"].filter(actions["remove.deletionVector"].is_valid())
    assert not set(actions["add.path"].drop_null()) & set(of_old_vectors)
    work.assert_live_rows_are_the_bases()


def test_a_refresh_is_the_same_where_memory_cannot_hold_the_base(work):
    vectors = np.random.default_rng(1).standard_normal((200_000, 128), dtype="float32")
    indexes = {memory: work.index.with_name(memory) for memory in ["2G", "160M"]}
    for night in range(2):
        vectors[night::100] *= -1
        work.add("a", make_table(vectors))
        for memory, work.index in indexes.items():
            work.build("--lists", 50, "--threads", 2, "--memory", memory)
            if night == 0:
                work.allow_deletion_vectors()
    first, second = (live_rows(DeltaTable(index)).sort_by("id") for index in indexes.values())
    assert first == second
    assert (first["vector"].combine_chunks().flatten().to_numpy() == vectors.ravel()).all()
    assert work.rows_in(work.files()) == 202_000


def test_a_refresh_is_right_for_a_base_that_repeats_one_row(work):
    for rows in (6000, 5990):
        work.add("a", make_table(np.ones((rows, 16), dtype="float32")).drop_columns("id"))
        work.build("--lists", 4, "--runs", 12)
        work.allow_deletion_vectors()
    work.assert_live_rows_are_the_bases()
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize(
    ("options", "more_rows", "world", "retrains"),
    [(["--lists", 200], 4000, 0, False), (["--lists", 200], 4000, 9, True), ([], 40_000, 0, True)],
)
def test_a_refresh_retrains_when_the_lists_no_longer_suit(work, options, more_rows, world, retrains):
    work.add_rows("a", 8000)
    work.build(*options)
    before = pq.read_table(work.companion("_centroids.parquet"))
    work.add_rows("b", more_rows, world)
    work.build(*options)
    assert (pq.read_table(work.companion("_centroids.parquet")) != before) == retrains
    work.assert_exact_with_all_lists()


def test_a_refresh_keeps_an_index_with_skipped_rows_only_while_it_can_trust_it(work):
    vectors = clustered(2000, 0, seed=1)[0]
    vectors[17, 3] = np.nan
    work.add("a", make_table(vectors))
    work.build("--invalid", "skip")
    first = work.files()
    work.build("--invalid", "skip")
    assert work.files() == first
    assert "row 17" in work.build(code=INPUT).stderr
    DeltaTable(work.index).delete()
    work.build("--invalid", "skip")
    assert len(read_table(work.index)) == 1999


@pytest.mark.parametrize("options", [["--invalid", "skip"], ["--base-where", "id != 17"]])
def test_a_refresh_that_takes_in_one_more_row_writes_only_that(work, options):
    vectors = clustered(2000, 0, seed=1)[0]
    work.add("b", make_table(vectors[1000:], np.arange(1000, 2000)))
    work.add(
        "a", make_table(np.where(np.arange(1000)[:, None] == 17, np.nan, vectors[:1000]).astype("float32"))
    )
    work.build(*options)
    first = work.files()
    work.add("a", make_table(vectors[:1000].astype("float32")))
    work.build()
    assert first < work.files()
    assert work.rows_in(work.files() - first) == 1
    work.assert_exact_with_all_lists()


def hide_ten_rows(work):
    vectors = clustered(2000, 0, seed=1)[0]
    for _ in range(2):
        vectors[:10] *= -1
        work.add("a", make_table(vectors))
        work.build("--runs", 1, "--deletion-vectors")


def test_other_writers_refuse_an_index_only_while_it_hides_rows(work):
    """deltalake 1.5 would bring the hidden rows back, and keep the files that it has compacted."""
    hide_ten_rows(work)
    assert work.rows_in(work.files()) == 2010
    with pytest.raises(DeltaError, match="nearjoinHiddenRows"):
        DeltaTable(work.index).optimize.compact()
    work.assert_live_rows_are_the_bases()
    work.assert_exact_with_all_lists()
    work.build("--compact")
    work.allow_deletion_vectors(False)
    work.assert_exact_with_all_lists()


def test_a_refresh_mends_what_a_compaction_made_of_its_deletion_vectors(work):
    hide_ten_rows(work)
    work.admit_other_writers()
    DeltaTable(work.index).optimize.compact()
    if len(live_rows(DeltaTable(work.index))) != 2000:
        work.follow_hint(*ALL_LISTS)
    work.assert_live_rows_are_the_bases()
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize("name", ["my index", "indéx", "index#1", "behind a link"])
def test_no_row_is_hidden_under_a_path_that_a_url_must_escape(work, name):
    """polars 2.2 would show such rows."""
    hide_ten_rows(work)
    moved = work.index.rename(work.index.with_name(name))
    if name == "behind a link":
        work.index.symlink_to(moved)
    else:
        work.index = moved
    for build in work.build, lambda: hide_ten_rows(work):
        build()
        listed = work.nearjoin.run("files", work.index).stdout.splitlines()
        assert work.rows_in(listed) == 2000
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize("seed", range(5))
def test_outliers_in_an_unchanged_base_are_no_drift(work, seed):
    random = np.random.default_rng(seed)
    centres = 2 * random.standard_normal((50, 32), "float32")
    vectors = random.choice(centres, 50_000) + random.standard_normal((50_000, 32), "float32")
    vectors *= np.exp(3 * random.standard_normal((50_000, 1), "float32"))
    work.add("a", make_table(vectors))
    work.build("--metric", "l2")
    first = work.files()
    work.build("--metric", "l2")
    assert work.files() == first


def test_a_restored_index_whose_companions_were_cleaned_up_is_built_again(work):
    work.add_rows("a", 1000)
    for _ in range(2):
        work.build()
    work.nearjoin.run("clean", "--out", work.index, "--retention", "0s", "--delete")
    DeltaTable(work.index).restore(0)
    assert not work.companion("_manifest.json").exists()
    assert work.follow_hint(*ALL_LISTS)[1] == work.index
    work.assert_exact_with_all_lists()
