"""A call of Python's leaves no temporary file, however it ends."""

import json
import signal
import sys

from defects import pausing_after
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, wait_until
from peaks import npy_tables

CALL = """
import json, signal, sys, nearjoin
signal.signal(signal.SIGINT, signal.default_int_handler)
nearjoin.join(**json.loads(sys.argv[1]), job_id="night", block_rows=1000, no_prune=True, patience=3)
"""


def test_a_job_that_ctrl_c_could_not_cancel_leaves_nothing_in_the_temporary_folder(
    nearjoin, start_cluster, tmp_path
):
    (temporary := tmp_path / "temporary").mkdir()
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=pausing_after("*.pq", tmp_path))
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    _, queries, _, base = npy_tables(tmp_path, 50_000, 100_000, 16)
    job = json.dumps({"queries": queries, "base": base, "cluster": cluster.file}, default=str)
    paths = {"TMPDIR": temporary, "PYTHONPATH": REPOSITORY / "python", "NEARJOIN_BIN": BINARY}
    python = nearjoin.start("-c", CALL, job, program=sys.executable, env=paths)
    wait_until((tmp_path / "paused").exists)  # The worker has further blocks in hand.
    cluster.kill(leader)
    python.send_signal(signal.SIGINT)
    assert "may still commit" in python.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert not any(temporary.iterdir())

    cluster.resume(worker)
    cluster.restart(leader)
    ending = nearjoin.run("wait", "night", "--cluster", cluster.file, "--json", "--patience", 2, code=None)
    assert json.loads(ending.stdout)["ending_is_unknown"]
    assert not any(temporary.iterdir())
