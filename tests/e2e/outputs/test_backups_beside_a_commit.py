"""A job commits at each point of the manual's backup, and is committed after the manual's restore."""

import shutil
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from backup_recipes import (
    BACK_UP,
    BACK_UP_ON_S3,
    RESTORE_MARK,
    RESTORE_ON_S3,
    RESTORE_STATE,
    RESTORE_TABLE,
    shell,
)
from deltalake import DeltaTable
from harness import USAGE, wait_until
from minio import Minio

# The last step is the long one, and may meet the table's folders in either order.
ORDERS = [("data", "_data"), ("_data", "data")]


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


def begin_restore(table):
    table.create(RESTORE_MARK)
    for path in set(table.paths("nights")) - {RESTORE_MARK}:
        table.delete(path)


class Disk:
    out, env, options = "nights", None, None
    *FIRST_LINES, LAST_LINE = BACK_UP.strip().splitlines()

    def steps_of_backup(self, order):
        halves = [partial(shell, self.LAST_LINE, TAR_OPTIONS=f"--exclude=./{name}") for name in order[::-1]]
        return [partial(shell, line) for line in self.FIRST_LINES] + halves

    def restore(self):
        shutil.rmtree(self.out)
        shell(RESTORE_TABLE)

    def paths(self, folder):
        return sorted(str(file.relative_to(folder)) for file in Path(folder).rglob("*") if file.is_file())

    def copy(self, source, target, path):
        Path(target, path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(Path(source, path), Path(target, path))

    def create(self, path):
        Path(self.out, path).touch()

    def delete(self, path):
        Path(self.out, path).unlink()

    def read_plainly(self):
        return pq.read_table(self.out)


class Bucket:
    def __init__(self, minio):
        self.minio, self.bucket = minio, minio.new_bucket().removeprefix("s3://")
        self.out, self.env, self.options = f"s3://{self.bucket}/nights", minio.env, minio.storage_options

    def paths(self, folder):
        listing = self.minio.client.list_objects_v2(Bucket=self.bucket, Prefix=f"{folder}/")
        return [entry["Key"].partition("/")[2] for entry in listing.get("Contents", [])]

    def _copy(self, source, target, step, without="nothing"):
        for path in filter(step.copies, self.paths(source)):
            if not path.startswith(f"{without}/"):
                self.copy(source, target, path)

    def copy(self, source, target, path):
        copied = {"Bucket": self.bucket, "Key": f"{source}/{path}"}
        self.minio.client.copy_object(Bucket=self.bucket, Key=f"{target}/{path}", CopySource=copied)

    def create(self, path):
        self.minio.client.put_object(Bucket=self.bucket, Key=f"nights/{path}")

    def delete(self, path):
        self.minio.client.delete_object(Bucket=self.bucket, Key=f"nights/{path}")

    def steps_of_backup(self, order):
        *first, last = (partial(self._copy, "nights", "backup", step) for step in BACK_UP_ON_S3)
        records = [partial(shell, line) for line in Disk.FIRST_LINES[:2]]
        return records + first + [partial(last, without=name) for name in order[::-1]]

    def restore(self):
        begin_restore(self)
        for step in RESTORE_ON_S3:
            self._copy("backup", "nights", step)
            with pytest.raises(pa.ArrowInvalid):
                self.read_plainly()
        self.delete(RESTORE_MARK)

    def read_plainly(self):
        return pq.read_table(f"{self.bucket}/nights", filesystem=self.minio.filesystem)


@pytest.mark.parametrize(
    ("steps_before", "order"), [*((steps, ORDERS[0]) for steps in range(2, 8)), (6, ORDERS[1])]
)
@pytest.mark.parametrize("store", ["disk", "S3"])
@pytest.mark.parametrize("state", ["queued", "parts written"])
def test_a_job_that_commits_during_the_backup_is_committed_after_the_restore(
    nearjoin, start_cluster, small_tables, tmp_path, monkeypatch, request, store, state, steps_before, order
):
    monkeypatch.chdir(tmp_path)
    table = Disk() if store == "disk" else Bucket(request.getfixturevalue("minio"))
    cluster = start_cluster(1, "--state", tmp_path / "state", env=table.env)
    on_cluster = ["--cluster", cluster.file]
    join = ["join", *small_tables, "--out", table.out, *on_cluster]

    def finish(job):
        report = nearjoin.json("wait", job, *on_cluster, env=table.env)
        wait_until(lambda: not list(Path("state/queue").glob("*")))
        return report["version"], nearjoin.json("digest", table.out, env=table.env)["digest"]

    nearjoin.run(*join, "-k", 1, "--job-id", "first", "--detach", env=table.env)
    finish("first")
    second = [*join, "--job-id", "second", "--detach", "--min-workers", 1]
    if state == "queued":
        cluster.kill(*(stopped := cluster.workers))
        nearjoin.run(*second, env=table.env)
    else:
        (blocker := Path("state/jobs/second/outcome.json")).mkdir(parents=True)
        nearjoin.run(*second, env=table.env)
        wait_until(
            lambda: any(
                path.startswith("data/second") and path.endswith(".pq") for path in table.paths("nights")
            )
        )
        for node in (stopped := cluster.nodes):
            cluster.kill(node)
        blocker.rmdir()
    steps = table.steps_of_backup(order)
    assert len(steps) == 7
    for step in steps[:steps_before]:
        step()
    for node in stopped:
        cluster.restart(node)
    committed = finish("second")
    for step in steps[steps_before:]:
        step()

    for node in cluster.nodes:
        cluster.kill(node)
    shutil.rmtree("state")
    shell(RESTORE_STATE)
    table.restore()
    for node in cluster.nodes:
        cluster.restart(node)
    assert finish("second") == committed
    assert DeltaTable(table.out, storage_options=table.options).to_pyarrow_table().num_rows == 50 * 20
    with pytest.raises(pa.ArrowInvalid, match="READ_AS_DELTA_TABLE"):
        table.read_plainly()


def test_a_restore_on_s3_brings_back_the_files_of_other_writers(nearjoin, small_tables, minio):
    table = Bucket(minio)
    nearjoin.run("join", *small_tables, "--out", table.out, "--partition", "day=1", env=table.env)
    DeltaTable(table.out, storage_options=table.options).delete("rank = 1")
    for step in table.steps_of_backup(ORDERS[0])[2:]:
        step()
    table.restore()
    assert nearjoin.json("digest", table.out, env=table.env)["result_rows"] == 50 * 19


@pytest.mark.parametrize("store", ["disk", "S3"])
def test_no_job_comes_between_any_two_files_of_a_restore(
    nearjoin, start_cluster, small_tables, tmp_path, monkeypatch, request, store
):
    monkeypatch.chdir(tmp_path)
    table = Disk() if store == "disk" else Bucket(request.getfixturevalue("minio"))
    on_cluster = ["--cluster", start_cluster(1, "--state", tmp_path / "state", env=table.env).file]

    def night(day, *more, code=0):
        names = ["--out", table.out, "--partition", f"day={day}", "--job-id", f"night-{day}"]
        return nearjoin.run("join", *small_tables, *names, *more, env=table.env, code=code)

    def assert_refused():
        before = table.paths("nights")
        for place in [], on_cluster:
            assert "is being restored" in night(4, *place, code=USAGE).stderr
        nearjoin.run("clean", "--out", table.out, "--retention", "0s", "--delete", env=table.env, code=USAGE)
        assert table.paths("nights") == before

    for day in 1, 2, 3:
        night(day)
    for step in BACK_UP_ON_S3:
        for path in filter(step.copies, table.paths("nights")):
            table.copy("nights", "backup", path)
    begin_restore(table)
    assert_refused()
    for step in RESTORE_ON_S3:
        for path in filter(step.copies, table.paths("backup")):
            table.copy("backup", "nights", path)
            assert_refused()
    table.delete(RESTORE_MARK)
    night(4, *on_cluster)
    days = DeltaTable(table.out, storage_options=table.options).to_pyarrow_table()["day"].to_pylist()
    assert sorted(days) == sorted("1234" * 50 * 20)
