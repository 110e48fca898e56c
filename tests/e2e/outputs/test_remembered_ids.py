"""An output remembers the id of each job that has written it, and says no more of that job than it knows."""

import shutil
import signal

import defects
import pyarrow.parquet as pq
import pytest
from harness import USAGE
from oracle import read_rows

each_output = pytest.mark.parametrize("name", ["table", "file.parquet"])


@pytest.fixture
def join(small_tables, tmp_path):
    def command(name, job, k, *options):
        return ["join", *small_tables, "--out", tmp_path / name, "--job-id", job, "-k", k, *options]

    return command


def k_of(out):
    return len(read_rows(out)) // 50


def rewrite_footer(file, change):
    rows = pq.read_table(file)
    notes = {key.decode(): value.decode() for key, value in pq.read_metadata(file).metadata.items()}
    change(notes)
    pq.write_table(rows.replace_schema_metadata(notes), file)


@each_output
@pytest.mark.parametrize("has_cluster", [False, True], ids=["alone", "cluster"])
def test_a_retry_without_records_replaces_no_later_result(
    nearjoin, start_cluster, join, tmp_path, name, has_cluster
):
    def place():
        return ["--cluster", start_cluster(1).file] if has_cluster else []

    first = place()
    monday = nearjoin.json(*join(name, "monday", 1, *first))
    nearjoin.run(*join(name, "tuesday", 2, *first))
    shutil.rmtree(tmp_path / name / "_nearjoin", ignore_errors=True)
    retry = nearjoin.json(*join(name, "monday", 1, *place()))
    assert (retry["state"], retry["run_id"], retry["version"]) == (
        "committed",
        monday["run_id"],
        monday["version"],
    )
    assert k_of(tmp_path / name) == 2


def test_a_file_remembers_an_id_after_any_number_of_jobs(nearjoin, join, tmp_path):
    def add_later_jobs(notes):
        turn = int(notes["nearjoinJobs"].partition(":")[0])
        later = [f"{turn + job}:{job:016x}" for job in range(150, 0, -1)]
        notes["nearjoinJobs"] = " ".join([*later, notes["nearjoinJobs"]])
        notes["nearjoinOptionDigests"] = 150 * f"{0:016x} " + notes["nearjoinOptionDigests"]

    out = tmp_path / "file.parquet"
    nearjoin.run(*join(out.name, "monday", 1))
    rewrite_footer(out, add_later_jobs)
    nearjoin.run(*join(out.name, "tuesday", 2))
    assert len(pq.read_metadata(out).metadata[b"nearjoinJobs"].split()) == 101
    nearjoin.run(*join(out.name, "monday", 1))
    nearjoin.run(*join(out.name, "monday", 3), code=USAGE)
    assert k_of(out) == 2


def test_a_report_that_is_gone_is_null(nearjoin, join):
    nearjoin.run(*join("file.parquet", "monday", 1))
    nearjoin.run(*join("file.parquet", "tuesday", 2))
    retry = nearjoin.json(*join("file.parquet", "monday", 1))
    fields = ["method", "recall", "queries", "base_rows", "result_rows", "skipped_rows", "seconds", "pairs"]
    assert (retry["state"], {retry[field] for field in fields}) == ("committed", {None})
    assert "no longer has its report" in nearjoin.run(*join("file.parquet", "monday", 1)).stdout


def test_an_id_whose_options_are_lost_is_refused(nearjoin, join, tmp_path):
    out = tmp_path / "file.parquet"
    nearjoin.run(*join(out.name, "monday", 1))
    nearjoin.run(*join(out.name, "tuesday", 2))
    rewrite_footer(out, lambda notes: notes.pop("nearjoinOptionDigests"))  # As 0.3.0 wrote it.
    nearjoin.run(*join(out.name, "wednesday", 3))
    assert "no longer has its options" in nearjoin.run(*join(out.name, "monday", 4), code=USAGE).stderr
    nearjoin.run(*join(out.name, "tuesday", 2))
    assert k_of(out) == 3


def test_a_cluster_s_earlier_namesake_supersedes_nothing(nearjoin, start_cluster, join, tmp_path):
    cluster = start_cluster(1)
    client = ["--cluster", cluster.file]
    nearjoin.run(*join("file.parquet", "night", 1, *client, "--min-workers", 2, "--detach"))
    defects.killed_at(nearjoin, defects.A_PART, *join("file.parquet", "night", 2))
    later = defects.paused_after(nearjoin, defects.A_PART, *join("file.parquet", "night", 2))
    cluster.add_worker()
    nearjoin.run("wait", "night", *client)
    later.send_signal(signal.SIGCONT)
    assert later.wait(60) == 0
    assert k_of(tmp_path / "file.parquet") == 2


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="needs mounts of its own")
@each_output
def test_a_retry_needs_no_write(nearjoin, join, tmp_path, name):
    nearjoin.run(*join(f"disk/{name}", "night", 1))
    shutil.rmtree(tmp_path / "disk" / name / "_nearjoin", ignore_errors=True)
    read_only = [
        *defects.OWN_MOUNTS,
        "sh",
        "-c",
        'mount --bind -o ro "$0" "$0" && exec "$@"',
        tmp_path / "disk",
    ]
    assert nearjoin.json(*join(f"disk/{name}", "night", 1), launcher=read_only)["result_rows"] == 50


@pytest.mark.parametrize("copied", [["data"], ["data", "_nearjoin"]], ids="+".join)
@pytest.mark.parametrize("job", ["first", "another"])
def test_no_job_starts_a_new_log_in_a_table_that_is_being_restored(nearjoin, join, tmp_path, copied, job):
    nearjoin.run(*join("table", "first", 1))
    backup = (tmp_path / "table").rename(tmp_path / "backup")
    for folder in copied:
        shutil.copytree(backup / folder, tmp_path / "table" / folder)
    has_ending = job == "first" and "_nearjoin" in copied
    nearjoin.run(*join("table", job, 1), code=0 if has_ending else USAGE)
    assert not (tmp_path / "table/_delta_log").exists()


@each_output
def test_a_threshold_of_negative_zero_is_remembered(nearjoin, join, tmp_path, name):
    monday = join(name, "monday", 1, "--metric", "cosine", "--min-score=-0.0")
    nearjoin.run(*monday)
    nearjoin.run(*join(name, "tuesday", 2))
    shutil.rmtree(tmp_path / name / "_nearjoin", ignore_errors=True)
    nearjoin.run(*monday)
    assert k_of(tmp_path / name) == 2
