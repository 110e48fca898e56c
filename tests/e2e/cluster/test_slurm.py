"""deploy/slurm.sh with the real program, and stand-ins for Slurm's commands."""

import os
from contextlib import suppress

import psutil
import pytest
from deltalake import DeltaTable
from harness import BINARY, REPOSITORY, wait_until
from minio import free_port

STAND_INS = {
    "scontrol": "echo $3",
    "srun": 'test "$6" != lost && shift 8 && exec "$@" --scratch-size 0',
    # Only the coordinator's own port is reserved.
    "nearjoin": f'test "$1" = coordinator && set -- "$@" --page 127.0.0.1:0; exec {BINARY} "$@"',
}


@pytest.fixture
def sbatch(nearjoin, tmp_path):
    """Each call first ends the processes of the one before."""
    for name, script in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)

    def kill_all():
        left = [
            process
            for process in psutil.process_iter(["environ"])
            if (process.info["environ"] or {}).get("SLURM_SUBMIT_DIR") == str(tmp_path)
        ]
        for process in left:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        return not left

    def start(up=1, lost=0, out="out", options=(), **variables):
        wait_until(kill_all)
        env = {
            "PATH": f"{tmp_path}:{os.environ['PATH']}",
            "TMPDIR": str(tmp_path),
            "NEARJOIN_LISTEN": "127.0.0.1",
            "NEARJOIN_PORT": str(free_port()),
            "SLURMD_NODENAME": "127.0.0.1",
            "SLURM_SUBMIT_DIR": str(tmp_path),
            "SLURM_JOB_ID": "1",
            "SLURM_CPUS_PER_TASK": "1",
            "SLURM_JOB_NUM_NODES": str(up + lost),
            "SLURM_JOB_NODELIST": "127.0.0.1 " * up + "lost " * lost,
        }
        nearjoin.run("generate", "--out", tmp_path / "data", "--query-rows", 5, "--base-rows", 50)
        tables = ["--queries", tmp_path / "data/queries", "--base", tmp_path / "data/base"]
        command = [REPOSITORY / "deploy/slurm.sh", tmp_path, *tables, "--out", tmp_path / out, *options]
        return nearjoin.start(
            *command, program="bash", env=env | variables, stdout=None, stderr=None, start_new_session=True
        )

    yield start
    wait_until(kill_all)


@pytest.mark.parametrize("memory", [{}, {"SLURM_MEM_PER_NODE": "0"}, {"SLURM_MEM_PER_CPU": "600"}])
def test_each_way_to_ask_for_memory(sbatch, memory):
    assert sbatch(**memory).wait(60) == 0


def test_one_of_three_machines_is_lost_at_the_start(sbatch):
    assert sbatch(2, lost=1, SLURM_MEM_PER_NODE="600").wait(90) == 0


def test_a_requeued_job_goes_on_only_with_an_unfinished_join(sbatch, tmp_path):
    sbatch(0, lost=1, SLURM_MEM_PER_NODE="600")
    wait_until(lambda: any(tmp_path.glob("nearjoin-state/1*/queue/[!.]*")))
    for restarts in (1, 2):
        assert sbatch(SLURM_MEM_PER_NODE="600", SLURM_RESTART_COUNT=str(restarts)).wait(60) == 0
        assert len(DeltaTable(tmp_path / "out").history()) == restarts


def test_a_job_with_a_used_number_does_not_run_the_earlier_ones_join(sbatch, tmp_path):
    sbatch(0, lost=1, SLURM_MEM_PER_NODE="600")
    wait_until(lambda: any(tmp_path.glob("nearjoin-state/1*/queue/[!.]*")))
    assert sbatch(out="other", SLURM_MEM_PER_NODE="600").wait(60) == 0
    assert not any(tmp_path.glob("out/_delta_log/*.json"))


@pytest.mark.parametrize("options", [["--min-workers", 2], ["--min-workers=1"]])
def test_the_users_own_least_number_of_workers(sbatch, tmp_path, options):
    assert sbatch(2, options=options, SLURM_MEM_PER_NODE="600").wait(60) == 0
    assert DeltaTable(tmp_path / "out").version() == 0
