"""Something changes between a job's proposal to commit and its commit, and the job still ends truly."""

import json
import shutil
import signal
import subprocess

import defects
import psutil
import pyarrow.parquet as pq
import pytest
from defects import A_PART, THE_OUTCOME, THE_VERDICT
from harness import CANCELLED, INPUT, UNAVAILABLE, wait_until
from oracle import brute_force, make_table, read_rows, write_inputs
from peaks import noise
from test_bad_nodes import needs_mounts
from test_lost_outputs import SMALL, restore
from test_stranded_jobs import NIGHT, ask, ending_of, kill_leader_after, status_of, submit

QUERIES, BASE = make_table(noise(40, 8)), make_table(noise(300, 8))
EXPECTED = brute_force(QUERIES, BASE, 3)

each_output = pytest.mark.parametrize("name", ["table", "file.parquet"])
each_decision = pytest.mark.parametrize("last_write", [THE_OUTCOME, THE_VERDICT], ids=["outcome", "verdict"])


def join_to(folder, name):
    return [*write_inputs(folder, QUERIES, BASE, name), "-k", 3]


def damage(folder, pattern="*.pq"):
    part = next(folder.rglob(pattern))
    content = bytearray(part.read_bytes())
    content[len(content) // 2] ^= 4
    part.write_bytes(content)


@each_output
@each_decision
def test_a_rerun_makes_a_damaged_part_again(nearjoin, tmp_path, name, last_write):
    join = [*join_to(tmp_path, name), *NIGHT, "--patience", 5]
    defects.killed_at(nearjoin, last_write, *join)
    damage(tmp_path)
    assert nearjoin.json(*join)["result_rows"] == len(EXPECTED)
    assert read_rows(tmp_path / name) == EXPECTED


@each_output
@each_decision
def test_the_next_leader_makes_a_damaged_part_again(start_cluster, tmp_path, name, last_write):
    cluster = start_cluster(1, *SMALL)
    leader = kill_leader_after(cluster, last_write, join_to(tmp_path, name)[1:], tmp_path)
    damage(tmp_path)
    cluster.restart(leader)
    ask(cluster, "wait", "--patience", 20)
    assert read_rows(tmp_path / name) == EXPECTED


@pytest.mark.parametrize("pattern", ["*.pq", "_lists.bin"])
def test_a_rerun_makes_a_damaged_file_of_an_index_again(nearjoin, tmp_path, pattern):
    join, index = join_to(tmp_path, "out"), tmp_path / "index"
    build = ["index", "--base", join[join.index("--base") + 1], "--out", index, "--lists", 4, *NIGHT]
    defects.killed_at(nearjoin, THE_VERDICT, *build)
    damage(index, pattern)
    nearjoin.run(*build)
    nearjoin.run(*join, "--index", index, "--approx", "--nprobe", 4)
    assert read_rows(tmp_path / "out") == EXPECTED


@pytest.mark.parametrize(
    ("name", "last_write"), [("table", THE_OUTCOME), ("table", THE_VERDICT), ("file.parquet", THE_OUTCOME)]
)
def test_a_job_fails_if_its_damaged_part_cannot_be_made_again(nearjoin, tmp_path, name, last_write):
    join = [*join_to(tmp_path, name), "--patience", 5]
    nearjoin.run(*join)
    defects.killed_at(nearjoin, last_write, *join, *NIGHT)
    damage(next(tmp_path.glob("**/data/night-*")))
    write_inputs(tmp_path, QUERIES, BASE.slice(1), name)
    assert "was changed" in nearjoin.run(*join, *NIGHT, code=INPUT).stderr
    assert read_rows(tmp_path / name) == EXPECTED


@each_output
def test_a_job_opens_its_files_again_if_a_restore_took_its_real_plan(start_cluster, tmp_path, name):
    join, state = join_to(tmp_path, name)[1:], tmp_path / "state"
    (base := tmp_path / "many").mkdir()
    for file in range(60):
        pq.write_table(BASE.slice(5 * file, 5), base / f"{file:02}.parquet")
    join[join.index("--base") + 1] = base
    cluster = start_cluster(1, *SMALL, "--state", state)
    leader = kill_leader_after(cluster, THE_VERDICT, join, tmp_path)
    assert (state / "jobs/night/opened").exists()
    later = shutil.ignore_patterns(".*", "opened", "progress", "scratch", "outcome.json")
    shutil.copytree(state, tmp_path / "backup", ignore=later)
    restore(cluster, tmp_path / "backup", state)
    for node in leader, *cluster.workers:
        cluster.restart(node)
    ask(cluster, "wait", "--patience", 20)
    assert read_rows(tmp_path / name) == EXPECTED


@pytest.mark.parametrize("is_empty", [True, False], ids=["withdrawn", "renewed"])
def test_a_file_s_verdict_is_taken_again_once_an_earlier_job_has_replaced_the_file(
    nearjoin, tmp_path, is_empty
):
    join = join_to(tmp_path, "file.parquet")[:-2]
    earlier = defects.paused_after(nearjoin, A_PART, *join, "-k", 1, "--job-id", "earlier")
    night = [*join, "-k", 3, *NIGHT, "--patience", 5, *(["--query-where", "id < 0"] if is_empty else [])]
    later = defects.paused_after(nearjoin, THE_VERDICT, *night)
    earlier.send_signal(signal.SIGCONT)
    assert earlier.wait(60) == 0
    later.send_signal(signal.SIGCONT)
    code = INPUT if is_empty else 0
    assert later.wait(60) == code
    nearjoin.run(*night, code=code)
    assert read_rows(tmp_path / "file.parquet") == brute_force(QUERIES, BASE, 1 if is_empty else 3)


def test_a_cancel_of_a_file_s_job_outlasts_a_restore_of_the_records(nearjoin, start_cluster, tmp_path):
    state, out = tmp_path / "state", tmp_path / "file.parquet"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, *join_to(tmp_path, out.name), "--min-workers", 2, *NIGHT)
    shutil.copytree(state, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    ask(cluster, "cancel")
    wait_until(lambda: not any((state / "queue").iterdir()))
    restore(cluster, tmp_path / "backup", state)
    for node in *cluster.coordinators, *cluster.workers:
        cluster.restart(node)
    cluster.add_worker()
    ask(cluster, "wait", "--patience", 3, code=CANCELLED)
    nearjoin.run("clean", "--out", out, "--state", state, "--retention", "0s", "--delete")
    assert not [*tmp_path.glob("*file.parquet*")]


@each_output
@pytest.mark.parametrize("is_moved", [True, False], ids=["moved", "kept"])
@pytest.mark.parametrize("pause", [A_PART, THE_OUTCOME], ids=["part", "outcome"])
def test_a_slower_twin_hears_the_commit_or_nothing(nearjoin, tmp_path, name, is_moved, pause):
    join = [*join_to(tmp_path, name), *NIGHT, "--patience", 1]
    slower = defects.paused_after(nearjoin, pause, *join, "--json")
    nearjoin.run(*join)
    if is_moved:
        (tmp_path / name).rename(tmp_path / "moved")
    slower.send_signal(signal.SIGCONT)
    heard = json.loads(slower.communicate(timeout=60)[0]).get("state", "running")
    assert (slower.returncode, heard) == ((UNAVAILABLE, "running") if is_moved else (0, "committed"))


def test_a_later_leader_fails_a_running_job_whose_table_was_made_anew(
    nearjoin, start_cluster, tmp_path, endless_tables
):
    cluster, out = start_cluster(1, *SMALL), tmp_path / "table"
    submit(cluster, "join", *endless_tables, "--out", out, *NIGHT)
    wait_until(lambda: status_of(cluster)["progress"] > 0)
    (leader,) = cluster.coordinators
    cluster.kill(leader)
    out.rename(tmp_path / "dropped")
    nearjoin.run(*join_to(tmp_path, "table"))
    cluster.restart(leader)
    assert ending_of(cluster)["state"] == "failed"
    assert read_rows(out) == EXPECTED


@needs_mounts
@each_output
def test_a_job_commits_on_a_disk_that_fills_after_its_decision(nearjoin, tmp_path, name):
    (disk := tmp_path / "disk").mkdir()
    join = [*join_to(tmp_path, f"disk/{name}"), *NIGHT, "--patience", 5]
    mount = [*defects.OWN_MOUNTS, "sh", "-c", 'mount -t tmpfs -o size=2m small "$0" && exec "$@"', disk]
    job = defects.paused_after(nearjoin, THE_OUTCOME, *join, launcher=mount)
    filler = f"/proc/{job.pid}/root{disk}/filler"
    filling = subprocess.run(
        ["dd", "if=/dev/zero", f"of={filler}", "bs=4k", "count=1024"], capture_output=True, check=False
    )
    assert b"No space left" in filling.stderr
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == 0


@needs_mounts
@each_output
def test_a_rerun_takes_the_room_that_its_first_try_reserved(nearjoin, tmp_path, name):
    (disk := tmp_path / "disk").mkdir()
    join = [*join_to(tmp_path, f"disk/{name}"), *NIGHT, "--patience", 5]
    script = """mount -t tmpfs -o size=2m small "$0" && "$@"
        dd if=/dev/zero of="$0/filler" bs=4k count=1024 || env -u LD_PRELOAD "$@"
    """
    launcher = [*defects.OWN_MOUNTS, "sh", "-c", script, disk]
    shell = nearjoin.start(*join, env=defects.pausing_after(THE_OUTCOME, tmp_path), launcher=launcher)
    (job,) = wait_until(
        lambda: [
            each for each in psutil.Process(shell.pid).children() if each.status() == psutil.STATUS_STOPPED
        ]
    )
    job.kill()
    _, errors = shell.communicate(timeout=60)
    assert (shell.returncode, "No space left" in errors) == (0, True), errors


def test_a_companion_without_a_checksum_is_made_again(nearjoin, tmp_path):
    join, index = join_to(tmp_path, "out"), tmp_path / "index"
    build = ["index", "--base", join[join.index("--base") + 1], "--out", index, "--lists", 4, *NIGHT]
    defects.killed_at(nearjoin, THE_OUTCOME, *build)
    outcome = json.loads((file := index / "_nearjoin/jobs/night/outcome.json").read_text())
    del outcome["nearjoinCrc32"]
    for part in outcome["parts"]:
        del part["crc32"]  # As an earlier release left it.
    file.write_text(json.dumps(outcome))
    damage(index, "_lists.bin")
    nearjoin.run(*build)
    nearjoin.run(*join, "--index", index, "--approx", "--nprobe", 4)
    assert read_rows(tmp_path / "out") == EXPECTED
