"""The partitions of a new table should get one type, in whatever order their jobs commit."""

import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import TIMEOUT_SECONDS
from open_bugs import known_issue, noise, paused_after_a_part, setting_up


def night(folder, day, rows, id_type):
    vectors = pa.FixedSizeListArray.from_arrays(noise(rows, 8).ravel(), 8)
    table = folder / f"day-{day}.parquet"
    pq.write_table(pa.table({"id": np.arange(rows, dtype=id_type), "vector": vectors}), table)
    return ["join", "--queries", table, "--base", table, "--out", folder / "out", "--partition", f"day={day}"]


@known_issue("a job that is already scoring has written its parts in its own types")
def test_two_processes_write_the_first_partitions_with_ids_of_two_widths(nearjoin, tmp_path, trigger):
    with setting_up():
        join = night(tmp_path, 1, 60_000, np.int32 if trigger else np.int64)
        first = paused_after_a_part(nearjoin, join, tmp_path / "out")
        nearjoin.run(*night(tmp_path, 2, 50, np.int64))
        first.send_signal(signal.SIGCONT)
        _, errors = first.communicate(timeout=TIMEOUT_SECONDS)
        assert first.returncode == 0 or "cast the column" in errors, errors
    assert first.returncode == 0, errors
