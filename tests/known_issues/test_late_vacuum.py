"""Another tool chooses a job's files before its log entry, and deletes them after the job has ended."""

import signal
from pathlib import Path

from defects import paused_after
from deltalake import DeltaTable
from open_bugs import known_issue, setting_up


@known_issue("nothing in the table shows which files a running VACUUM has chosen")
def test_the_latest_version_has_all_its_files(nearjoin, small_tables, tmp_path, trigger):
    out = tmp_path / "out"
    with setting_up():
        job = paused_after(nearjoin, "*/_writes_version_*", "join", *small_tables, "--out", out)
    chosen = next(out.glob("data/*/*.pq"))
    job.send_signal(signal.SIGCONT)
    job.wait(60)
    if trigger:
        chosen.unlink()
    assert job.returncode != 0 or all(Path(file).exists() for file in DeltaTable(out).file_uris())
