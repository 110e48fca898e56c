# A job that `fbaab8e` had accepted kept the inputs that it had misread

**Found by** an independent test of upgrades.

**How it showed.** After the upgrade, a queued job committed wrong neighbours with exit code 0. Its filter had ruled out row groups of a Polars file, its files included a
Spark stream's failed batch, or they lacked a folder `k=b.crc`.

**Cause.** A job that is planned again keeps its snapshots. The readers had been mended since [the first such fix](old-unfinished-jobs.md), and the list of doubts had not.

**Fix.** A job of any earlier generation fails if it has a filter. For the others, the leader lists the inputs again before the job starts (`job/old_snapshots`). The job fails if
that listing is refused, leaves out a file of the snapshot, or has a `.crc` folder that the snapshot lacks, or if a Delta table has twin columns. Other new files may have come since,
and do not count. To fail every old job would be simpler, but the manual promises that they go on.

An independent test of that fix found three more ways, which now fail too: a base that an old index had recalled, keys that are partitions, and positions in files of unclear order.
It also found sound jobs that failed. To spare one whose Delta log has been trimmed, we asked the table's latest version for its columns. A further test showed wrong values from that, so it was undone.
An input that would be refused today still does, even if the cause came after the job was accepted,
as do twins that the job does not read, and a leader whose keys are denied the input. Each says to submit it again, which is safer than going on unchecked.
Most such causes were [told apart later](upgrade-failed-for-later-changes.md).
A job may also have pinned half of a running stream's batch, so it fails if an input takes in a stream's folder and has other files by now.

**Test.** `test_no_queued_job_keeps_inputs_that_its_generation_misread` in `tests/e2e/upgrades/test_upgrade_from_fbaab8e.py` failed before.

**Cost.** One listing for each job that was unfinished at the upgrade. One with a filter must be submitted again. A leader that lacks an input's mount skips that input's check.
