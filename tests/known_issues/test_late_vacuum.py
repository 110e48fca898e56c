"""Another tool deletes a job's files between its last look at them and its log entry."""

import signal
from pathlib import Path

from defects import paused_after
from deltalake import DeltaTable
from open_bugs import known_issue, setting_up


@known_issue("a job commits files that a short VACUUM deletes during its commit")
def test_the_latest_version_has_all_its_files(nearjoin, small_tables, tmp_path, trigger):
    out = tmp_path / "out"
    with setting_up():
        job = paused_after(nearjoin, "*/_writes_version_*", "join", *small_tables, "--out", out)
    if trigger:
        next(out.glob("data/*/*.pq")).unlink()
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) != 0 or all(Path(file).exists() for file in DeltaTable(out).file_uris())
