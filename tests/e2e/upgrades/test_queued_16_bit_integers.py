"""Up to release 0.3.0, a job took 16-bit integers for numbers without being told to."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from oracle import brute_force, make_table, read_rows


@pytest.mark.parametrize("files", [1, 60])
def test_such_a_job_goes_on(nearjoin, start_cluster, endless_tables, tmp_path, files):
    """With 60 files, those are yet to be opened."""
    rows = make_table(np.random.default_rng(1).integers(-999, 999, (60, 4)).astype("i2"))
    (tmp_path / "rows").mkdir()
    for file in range(files):
        pq.write_table(rows[file::files], tmp_path / f"rows/{file:02}")
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    submit = ["join", "--detach", "--cluster", cluster.file, "--job-id"]
    nearjoin.run(*submit, "ahead", *endless_tables, "--out", tmp_path / "ahead")
    tables = ["--queries", tmp_path / "rows", "--base", tmp_path / "rows", "--vector-type", "int16"]
    nearjoin.run(*submit, "old", *tables, "-k", 3, "--out", tmp_path / "out")
    cluster.down()
    record = tmp_path / "state/jobs/old/plan.json"
    plan = json.loads(record.read_text()) | {"format_version": 7}
    for side in "queries", "base":
        del plan["spec"][side]["vector_type"], plan[side]["spec"]["vector_type"]
        plan[side]["reads_16_bit_integers"] = True
    record.write_text(json.dumps(plan))

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    nearjoin.run("wait", "old", *client)
    assert read_rows(tmp_path / "out") == brute_force(rows, rows, 3)
