"""The command line: its output, its exit codes, signals, and the life of a local cluster."""

import json
import os
import pty
import re
import signal
import socket
import subprocess

import psutil
import pytest
from deltalake import DeltaTable
from harness import CANCELLED, INPUT, INTERRUPTED, UNAVAILABLE, USAGE, WRONG_RESULT, wait_until
from oracle import read_table


def job_states(cluster):
    return {job["job_id"]: job["state"] for job in cluster.status()["jobs"]}


def test_json_is_one_object_with_plain_numbers(nearjoin, small_tables, tmp_path):
    finished = nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "-k", "010", "--json")
    report = json.loads(finished.stdout)
    assert (report["queries"], report["result_rows"], report["version"]) == (50, 500, 0)
    assert isinstance(report["shuffled_candidates"], int)
    assert report["seconds"] > 0
    assert report["job_id"]
    assert report["state"] == "committed"


def test_the_summary_is_for_people_and_quiet_drops_it(nearjoin, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", "result.parquet"]
    summary = nearjoin.run(*join, cwd=tmp_path).stdout
    assert "50 queries with 2,000 base rows" in summary
    assert f"1,000 rows to {tmp_path / 'result.parquet'}" in summary
    quiet = nearjoin.run(*join, "--quiet", cwd=tmp_path)
    assert quiet.stdout + quiet.stderr == ""


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["-k", 0], "-k"),
        (["-k", -1], "-k"),
        (["-k", 10_001], "10000"),
        (["-k", 2**32 + 5], "-k"),
        (["--metric", "manhattan"], "manhattan"),
        (["--recall", 0.9], "--approx"),
        (["--approx", "--recall", 1.5], "--recall"),
        (["--approx", "--recall", 0.9, "--nprobe", 4], "--nprobe"),
        (["--min-score", "high"], "not a number"),
        (["--memory", "lots"], "4G"),
        (["--memory", "1M"], "does not fit"),
        (["--threads", 0], "--threads"),
        (["--invalid", "ignore"], "skip"),
        (["--job-id", "../up"], "job id"),
        (["--detach"], "--cluster"),
        (["--cluster", ""], "empty"),
        (["--cluster", "nowhere"], "not an address"),
        (["--cluster", "missing/cluster.json"], "cannot read"),
        (["--no-such-option"], "--no-such-option"),
        (["--id-column", os.fsdecode(b"\xff")], "UTF-8"),
    ],
)
def test_bad_usage_names_its_cause_and_writes_nothing(nearjoin, small_tables, tmp_path, options, cause):
    finished = nearjoin.run("join", *small_tables, "--out", tmp_path / "out", *options, "--json", code=USAGE)
    error = json.loads(finished.stdout)["error"]
    assert (error["kind"], error["exit_code"]) == ("usage", USAGE)
    assert cause in error["message"]
    assert finished.stderr.startswith("error: ")
    assert not (tmp_path / "out").exists()


def test_every_command_has_help_and_every_option_is_in_the_reference(nearjoin, pytestconfig):
    reference = (pytestconfig.rootpath / "docs/reference.md").read_text()
    listing = nearjoin.run("--help").stdout.partition("SUBCOMMANDS:")[2]
    commands = [[name] for name in re.findall(r"^  (\w+)", listing, re.MULTILINE)]
    assert len(commands) == 18
    for command in [*commands, ["cluster", "up"], ["cluster", "down"]]:
        for option in re.findall(r"--[a-z][a-z-]+", nearjoin.run(*command, "--help").stdout):
            assert re.search(rf"{option}\b", reference), f"{option} of {command}"


def test_users_text_cannot_steer_the_terminal(nearjoin, tmp_path):
    nasty = tmp_path / "a\x1b[2J\nerror: forged\u202e"
    finished = nearjoin.run(
        "join", "--queries", nasty, "--base", nasty, "--out", tmp_path / "out", code=INPUT
    )
    assert r"a\x1b[2J\x0aerror: forged\u{202e}" in finished.stderr
    assert "\x1b" not in finished.stderr
    assert [line.startswith("error:") for line in finished.stderr.splitlines()].count(True) == 1


def test_the_simd_switch_is_checked(nearjoin, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", tmp_path / "out"]
    nearjoin.run(*join, env={"NEARJOIN_SIMD": "portable"})
    assert "portable" in nearjoin.run(*join, env={"NEARJOIN_SIMD": "mmx"}, code=USAGE).stderr


def test_verify_tells_a_right_result_from_a_wrong_one(nearjoin, small_tables, tmp_path):
    job = [*small_tables, "--out", tmp_path / "out", "-k", 4]
    nearjoin.run("join", *job)
    assert nearjoin.json("verify", *job)["sampled_queries"] == 50
    assert nearjoin.json("verify", *job, "--metric", "l2", code=WRONG_RESULT)["faults"]


def test_clean_previews_then_deletes_only_what_retention_allows(nearjoin, small_tables, tmp_path):
    out = tmp_path / "out"
    nearjoin.run("join", *small_tables, "--out", out, "-k", 1)
    old_files = DeltaTable(out).file_uris()
    nearjoin.run("join", *small_tables, "--out", out, "-k", 2)
    assert nearjoin.json("clean", "--out", out, "--delete")["files"] == []
    assert nearjoin.json("clean", "--out", out, "--retention", 0)["files"] == sorted(old_files)
    assert all(map(os.path.exists, old_files))
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert not any(map(os.path.exists, old_files))
    assert read_table(out).num_rows == 100


def test_explain_takes_tables_sizes_or_a_cluster(nearjoin, small_tables, cluster):
    real = nearjoin.json("explain", *small_tables, "--cluster", cluster.file)
    assert (real["queries"], real["base_rows"], real["dims"], real["fleet"]["workers"]) == (50, 2000, 8, 3)
    night = ["explain", "--query-rows", "120M", "--base-rows", "1.5B", "--dims", 256, "--threads", 32]
    few, many = (nearjoin.json(*night, "--memory", "64G", "--workers", count) for count in (300, 600))
    assert many["base_rows"] == 1_500_000_000
    assert many["seconds"] < many["seconds_with_loss"] < few["seconds"]
    assert many["worker_memory_bytes"] <= 64 << 30


def test_a_long_join_shows_progress_and_ctrl_c_leaves_it_resumable(nearjoin, endless_tables, tmp_path):
    def interrupted_run():
        process = nearjoin.start("join", *endless_tables, "--out", tmp_path / "out", "--threads", 1, "--json")
        next(line for line in process.stderr if re.search(r"\d+%, .* queries/s, .* left", line))
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == INTERRUPTED
        return json.loads(process.stdout.read())["job_id"]

    assert interrupted_run() == interrupted_run()
    assert not (tmp_path / "out/_delta_log").exists()


def test_a_terminal_gets_one_line_that_is_redrawn(nearjoin, endless_tables, tmp_path):
    screen, terminal = pty.openpty()
    nearjoin.start("join", *endless_tables, "--out", tmp_path / "out", "--threads", 1, stderr=terminal)
    os.close(terminal)
    shown = b""
    while shown.count(b"\r\x1b[K") < 2:
        shown += os.read(screen, 1000)
    os.close(screen)
    assert b"\n" not in shown


def test_ctrl_c_cancels_a_cluster_job(nearjoin, start_cluster, endless_tables, tmp_path):
    cluster = start_cluster(1, "--threads", 1)
    job = ["--job-id", "night", "--cluster", cluster.file]
    process = nearjoin.start("join", *endless_tables, "--out", tmp_path / "out", *job)
    wait_until(lambda: job_states(cluster))
    process.send_signal(signal.SIGINT)
    assert process.wait(60) == INTERRUPTED
    assert job_states(cluster) == {"night": "cancelled"}
    assert nearjoin.json("wait", *job, code=CANCELLED)["error"]["kind"] == "cancelled"


def test_no_other_signal_cancels_a_job_and_cancel_returns_once_it_has(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    cluster = start_cluster(1, "--threads", 1)
    job = ["--job-id", "night", "--cluster", cluster.file]
    join = ["join", *endless_tables, "--out", tmp_path / "out", *job]
    nearjoin.run(*join, "--detach")
    commands = {signal.SIGTERM: join, signal.SIGHUP: join, signal.SIGINT: ["wait", *job]}
    # The tests themselves may run under nohup.
    launcher = ["env", "--default-signal"]
    clients = {number: nearjoin.start(*command, launcher=launcher) for number, command in commands.items()}
    for number, client in clients.items():
        assert any("%" in line for line in client.stderr), "it never showed the job's progress"
        client.send_signal(number)
        assert client.wait(60) == (INTERRUPTED if number == signal.SIGINT else -number)
        assert job_states(cluster) == {"night": "running"}
    assert nearjoin.json("cancel", *job)["state"] == "cancelled"
    assert job_states(cluster) == {"night": "cancelled"}


def test_detach_wait_and_a_repeated_job_id(nearjoin, cluster, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]
    job_id = nearjoin.json(*join, "--detach")["job_id"]
    assert nearjoin.json("wait", job_id, "--cluster", cluster.file)["version"] == 0
    assert nearjoin.json(*join, "--job-id", job_id)["version"] == 0
    assert nearjoin.json("status", job_id, "--cluster", cluster.file)["state"] == "committed"
    assert "other options" in nearjoin.run(*join, "--job-id", job_id, "-k", 2, code=USAGE).stderr
    assert "too late" in nearjoin.run("cancel", job_id, "--cluster", cluster.file, code=USAGE).stderr
    assert "no job" in nearjoin.run("wait", "unheard-of", "--cluster", cluster.file, code=USAGE).stderr


@pytest.mark.parametrize("standbys", [0, 1])
def test_the_client_rides_through_the_loss_of_the_leader(
    nearjoin, start_cluster, endless_tables, small_tables, tmp_path, standbys
):
    cluster = start_cluster(1, "--threads", 1, "--standbys", standbys)
    on_cluster = ["--cluster", cluster.file]
    nearjoin.run(
        "join", *endless_tables, "--out", tmp_path / "a", "--job-id", "first", "--detach", *on_cluster
    )
    client = nearjoin.start("join", *small_tables, "--out", tmp_path / "b", "--job-id", "second", *on_cluster)
    wait_until(lambda: "second" in job_states(cluster))

    leader = cluster.leader()
    cluster.kill(leader)
    if not standbys:
        cluster.restart(leader)
    nearjoin.run("cancel", "first", *on_cluster)
    assert client.wait(120) == 0
    assert read_table(tmp_path / "b").num_rows == 1000


def test_a_dead_or_silent_cluster_is_an_error_after_a_bounded_wait(nearjoin, start_cluster):
    cluster = start_cluster(1)
    status = ["status", "--cluster", cluster.file, "--patience", 1]
    os.kill(cluster.coordinators[0]["pid"], signal.SIGSTOP)
    assert "no coordinator answers" in nearjoin.run(*status, code=UNAVAILABLE).stderr
    cluster.down()
    assert f"{cluster.address}: Connection refused" in nearjoin.run(*status, code=UNAVAILABLE).stderr


def test_cluster_json_describes_a_process_for_each_node(nearjoin, start_cluster):
    cluster = start_cluster(3, "--threads", 2, "--memory", "1.5G")
    assert json.loads(cluster.file.read_text()).keys() == {"address", "nodes"}
    assert (len(cluster.coordinators), len(cluster.workers)) == (1, 3)
    for node in cluster.nodes:
        assert node.keys() == {"role", "pid", "command"}
        assert psutil.Process(node["pid"]).cmdline() == node["command"]
    for name in (cluster.address, cluster.file, cluster.folder):
        workers = nearjoin.json("status", "--cluster", name)["workers"]
        assert [(worker["threads"], worker["memory_bytes"]) for worker in workers] == [(2, 3 << 29)] * 3
    again = nearjoin.run("cluster", "up", "--workers", 1, "--dir", cluster.folder, code=USAGE)
    assert "already running" in again.stderr


def test_down_stops_restarted_nodes_and_spares_strangers(start_cluster):
    cluster = start_cluster(2)
    restarted, replaced = cluster.workers
    cluster.kill(restarted)
    cluster.restart(restarted)
    cluster.kill(replaced)
    with subprocess.Popen(["sleep", "600"]) as stranger:
        cluster.file.write_text(
            cluster.file.read_text().replace(f": {replaced['pid']},", f": {stranger.pid},")
        )
        cluster.down()
        spared = stranger.poll() is None
        stranger.kill()
    assert spared
    assert not any(cluster.is_running(node) for node in cluster.nodes)


def test_a_cluster_that_cannot_start_says_why_and_leaves_nothing(nearjoin, tmp_path):
    (tmp_path / "file").touch()
    up = ["cluster", "up", "--workers", 2, "--dir", tmp_path / "cluster", "--state", tmp_path / "file/state"]
    assert str(tmp_path / "file") in nearjoin.run(*up, code=INPUT).stderr
    nodes = json.loads((tmp_path / "cluster/cluster.json").read_text())["nodes"]
    running = [process.info["cmdline"] for process in psutil.process_iter(["cmdline"])]
    assert not any(node["command"] in running for node in nodes)


def test_a_taken_port_is_named(nearjoin, tmp_path):
    nearjoin.run("credentials", "--out", tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        node = ["coordinator", "--credentials", tmp_path / "node.json", "--state", tmp_path / "state"]
        assert address in nearjoin.run(*node, "--listen", address, code=UNAVAILABLE).stderr
        assert (
            address
            in nearjoin.run(*node, "--listen", "127.0.0.1:0", "--page", address, code=UNAVAILABLE).stderr
        )
