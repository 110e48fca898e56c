"""Rehearses bench.fleet on the loopback device of a network namespace, with a folder for each machine."""

import gzip
import json
import random
import shutil
import subprocess
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from defects import CAN_MOUNT
from harness import BINARY, REPOSITORY

HOST = "192.0.2.1"  # In a container, a distributed MinIO takes no address from 127.0.0.0/8.
STORES = ["store0", "store1", "store2"]
HEADS = ["head0", "head1"]
WORKERS = ["worker0", "worker1", "worker2", "worker3"]
MACHINES = [*WORKERS, *HEADS, "client", *STORES]
SIZES = "--base-rows 30k --query-rows 3k --dims 32 --clusters 10 --rows-per-file 1k"


@pytest.fixture
def own_network():
    if not CAN_MOUNT:
        pytest.skip("needs the right to make namespaces")
    script = f"ip link set lo up && ip address add {HOST} dev lo && echo && exec cat"
    with subprocess.Popen(
        ["unshare", "-n", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        assert holder.stdout.readline()
        yield ["nsenter", "--net", "--target", holder.pid]


@pytest.fixture
def run(own_network, tmp_path):
    def step(machine, *words, code=0):
        command = [*own_network, sys.executable, "-S", "-m", "bench.fleet", tmp_path / machine, *words]
        ended = subprocess.run(
            list(map(str, command)), cwd=REPOSITORY, capture_output=True, text=True, check=False
        )
        assert code in (None, ended.returncode), ended
        return ended.stdout + ended.stderr

    yield step
    for machine in MACHINES:
        step(machine, "stop")


def test_every_step_of_a_run_on_real_machines(run, tmp_path):
    ports = {machine: 9000 + place for place, machine in enumerate(MACHINES)}

    def on(machines, words):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(lambda machine: run(machine, *words(machine)), machines))

    def start(machines, *words):
        on(machines, lambda machine: [*words, "--port", ports[machine]])

    def share(*work):
        on(WORKERS, lambda _: ["begin", "--work", *work])
        return run("client", "finish", "--work", *work)

    def digest(job):
        run("client", "sample", "--job", job)
        share("result", "--job", job)
        return json.loads(run("client", "gather", "--job", job))

    with tarfile.open(tmp_path / "dist.tar.gz", "w:gz") as archive:
        (tmp_path / "link").symlink_to(BINARY)
        archive.add(tmp_path / "link", "nearjoin/bin/nearjoin")
    kits = tmp_path / "kits"
    run("desk", "pack", "--archive", archive.name, "--minio", shutil.which("minio"), "--to", kits)
    fleet = ["--host", HOST, "--workers", len(WORKERS), "--sizes", SIZES]
    for option, machines in (("--stores", STORES), ("--coordinators", HEADS)):
        fleet += [option, *(f"{HOST}:{ports[machine]}" for machine in machines)]
    kit = {machine: kits / ("store" if machine in STORES else "node") for machine in MACHINES}
    on(MACHINES, lambda machine: ["setup", *fleet, "--kit", kit[machine], "--index", MACHINES.index(machine)])
    start(STORES, "store", "--drives", tmp_path / "drives")
    assert "3 of 3" in run("client", "bucket")
    start(STORES, "drive", "--drives", tmp_path / "drives")

    on(WORKERS[:-1], lambda _: ["begin", "--work", "generate"])
    assert run("client", "finish", "--work", "generate", "--grace", 0, code=1).endswith("--missing 3\n")
    assert "".join(on(WORKERS[:-1], lambda _: ["redo", "--work", "generate", "--missing", 3])) == "takes 3\n"
    run("client", "finish", "--work", "generate")
    assert [len(list(drive.glob("fleet/**/*.parquet"))) for drive in tmp_path.glob("drives/*")] == [33] * 3

    start(HEADS, "coordinator", "--options=--verbose")
    start(WORKERS, "worker", "--options", "--threads 1 --memory 1G")
    run("client", "crew", "--seconds", 120)
    run("client", "submit", "--job", "calm")
    assert json.loads(run("client", "watch", "--job", "calm"))["state"] == "committed"
    calm = digest("calm")
    share("base", "--job", "calm")
    verdict = json.loads(run("client", "verdict", "--job", "calm"))
    assert (verdict["queries"], verdict["base_rows"], verdict["sampled_queries"]) == (3000, 30_000, 1000)

    start(WORKERS, "worker", "--options", "--threads 1 --memory 1G")
    run("client", "submit", "--job", "exact-tenth")
    run("client", "watch", "--job", "exact-tenth")
    report = json.loads((tmp_path / "client/exact-tenth-report.json").read_text())
    assert (report["method"], report["method_reason"]) == ("exact", None)
    digest("exact-tenth")
    share("base", "--job", "exact-tenth")
    verdict = json.loads(run("client", "verdict", "--job", "exact-tenth"))
    assert (verdict["queries"], verdict["sampled_queries"], verdict["recall"]) == (1000, 1000, None)

    start(WORKERS, "worker", "--options", "--threads 1 --memory 1G")
    run("client", "submit", "--job", "rough")
    run("client", "watch", "--job", "rough", "--until-scored", 0, code=None)  # So small a job may have ended.
    run(WORKERS[-1], "stop")
    kills = on(HEADS, lambda head: ["kill-leader", "--job", "rough", "--port", ports[head]])
    assert sum("killed" in text for text in kills) == 1
    run("client", "watch", "--job", "rough")
    run(STORES[0], "stop")
    assert digest("rough") == calm

    assert "33 files" in run("client", "tenth", "--seconds", 0)
    assert "They read" in share("read")

    def ended(step, job):
        start(WORKERS, "worker", "--options", f"--threads 1 --memory 1G --cache {tmp_path / 'cache'}")
        run("client", "crew", "--seconds", 120)
        run("client", step, "--job", job)
        return json.loads(run("client", "watch", "--job", job))

    built = ended("index", "build")
    share("change", "--job", "night2")
    assert "33 files" in run("client", "tenth", "--seconds", 0)
    assert 0 < ended("index", "refresh2")["bytes_read"] < built["bytes_read"] / 5
    assert ended("submit", "night2")["state"] == "committed"
    assert digest("night2") != calm
    share("base", "--job", "night2")
    verdict = json.loads(run("client", "verdict", "--job", "night2"))
    assert (verdict["queries"], verdict["base_rows"]) == (3000, 30_000)

    (tmp_path / "worker0/noisy.log").write_text(f"first {random.Random(1).randbytes(10**6).hex()} last")
    fetched = tmp_path / "fetched"
    on(MACHINES, lambda machine: ["logs", "--to", fetched / machine])
    assert sum(file.stat().st_size for file in (fetched / "worker0").iterdir()) <= 64_000
    texts = {file: gzip.decompress(file.read_bytes()).decode() for file in fetched.glob("*/*")}
    noisy = texts[fetched / "worker0/noisy.log.gz"].split()
    assert (noisy[0], noisy[-1]) == ("first", "last")
    assert (kits / "node/secret").read_text() not in "".join(texts.values())
    report = ["--report", fetched / "client/calm-report.json.gz"]
    lines = run("desk", "account", "--fetched", fetched, *report)
    assert sum(int(line.split()[0]) for line in lines.splitlines()) == len(MACHINES)
    assert "scoring: began" in run("desk", "tails", "--logs", *fetched.glob("head*/server.log.gz"), *report)
