# A superseded job failed with "another process ran the same job"

**Found by** an independent check of clients' records under faults, at `962eddc`.

**How it showed.** A job without a cluster ran, a later one replaced its `.parquet` file, and its command was run again. The first process exited 4, not 6. No rows were lost.

**Cause.** The rerun [stores that job's ending](rerun-deleted-a-living-jobs-files.md), but one file keeps no records, so it deletes the ending a moment later. The test of that fix looked only in between.

**Fix.** A job that fails and finds its records gone asks the file. If a later job has written that, and the footer does not name this one, it is superseded.

**Test.** `tests/e2e/failures/test_reruns.py` failed before.

**Cost.** Two reads of the footer, for such a job only.
