# An output forgot an id, or made up what it had forgotten

**Found by** an audit of the manual's exceptions, and an independent test of retries and upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| A retry replaced a later result once `clean` had taken its records, or after 100 later jobs for a file | Nobody asked a table's log, and a footer kept 100 jobs | Both are asked for any id without records, and a footer keeps every job that has an id |
| A retry reported an exact join of no rows | The status of a blank plan stood in for a report that was gone | Those fields are null, and the summary says so |
| An id of 0.3.0 with other options exited with 0 | A missing digest matched all options | It exits with 2 |
| A cluster's earlier job superseded a later one without a cluster, if both had one id | Any namesake in the footer counted as the id's run | The footer marks a cluster's jobs, which go by their turns |
| On a read-only disk, the retry of a committed file's job exited with 3 | It wrote a file to sync the folder | It syncs the folder itself |

**Tests.** `test_remembered_ids.py`, and `AFullFooterLeavesUnknownOnlyAJobThatMayHaveBeenInIt`.

**Cost.** An id that has written an output never runs there again with the same options. A footer grows by about 70 bytes a job.

**Siblings,** found by an independent test of this fix. A table forgot an id with a threshold of -0.0, which its log stores as 0: both
sides now pass through that JSON. An Iceberg table was not asked at all. Only Python reaches its catalog, so such a retry does its work
again, and Python then finds the snapshot with that id and those options, and commits nothing. That also settles a race of two clusters.
[A property](iceberg-forgot-an-id-with-its-snapshot.md) now outlasts the snapshot. Tests: `test_a_threshold_of_negative_zero_is_remembered` and `test_iceberg_retries.py`.

**A regression** of the check on changed inputs refused Python's retry with the same frame, since each call copies it anew. Copies are no longer compared
(`test_a_retry_without_records_may_pass_the_same_rows_in_memory`).
