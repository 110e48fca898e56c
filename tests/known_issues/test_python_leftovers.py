"""A call of Python's should leave no temporary file, however it ends."""

import json
import signal
import sys
from contextlib import suppress

from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, wait_until
from open_bugs import known_issue, setting_up
from peaks import npy_tables

CALL = """
import json, signal, sys, nearjoin
signal.signal(signal.SIGINT, signal.default_int_handler)
nearjoin.join(**json.loads(sys.argv[1]), block_rows=2000, no_prune=True, patience=3)
"""


@known_issue("the worker finishes its blocks, and makes their folder anew")
def test_a_job_that_ctrl_c_could_not_cancel_leaves_nothing_in_the_temporary_folder(
    nearjoin, start_cluster, tmp_path, trigger
):
    (temporary := tmp_path / "temporary").mkdir()
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env={"NEARJOIN_SIMD": "portable"})
        (leader,), (worker,) = cluster.coordinators, cluster.workers
        _, queries, _, base = npy_tables(tmp_path, 1_000_000, 100_000, 16)
        job = json.dumps({"queries": queries, "base": base, "cluster": cluster.file}, default=str)
        paths = {"TMPDIR": temporary, "PYTHONPATH": REPOSITORY / "python", "NEARJOIN_BIN": BINARY}
        python = nearjoin.start("-c", CALL, job, program=sys.executable, env=paths)
        wait_until(lambda: any(temporary.rglob("*.pq")))
        if trigger:
            cluster.pause(worker)  # It has further blocks in hand.
            cluster.kill(leader)
        python.send_signal(signal.SIGINT)
        errors = python.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert "KeyboardInterrupt" in errors
        assert ("may still commit" in errors) == trigger
        assert not any(temporary.iterdir())
        cluster.resume(worker)
        with suppress(AssertionError):
            wait_until(lambda: any(temporary.iterdir()))
    assert not any(temporary.iterdir())
