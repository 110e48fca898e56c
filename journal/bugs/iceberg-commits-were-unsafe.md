# Iceberg commits were unsynced, misplaced, untold or refused

**Found by** an independent test of Iceberg outputs.

**How it showed.** A commit was unreadable after a power loss. `file://lake` was written to `/lake`. An output replaced its own input, and a
renamed table was refused as one. Ctrl-C hid a commit. A renamed partition column, or UUID ids, failed the job.

**Cause.** No manifest was synced, tables were told apart by location, and the partition's field went by its column's name.

**Fix.** Manifests and their folders are synced before the commit, and the catalog's file after it. A relative location is refused.
Tables go by UUID. Ctrl-C after the job's end warns. The partition and UUID types are matched rightly.

**Test.** The last six of `test_iceberg_output.py`.

**Cost.** About 20 `fsync` calls a commit on a file system. Not timed.
