# A job whose log entry was denied never ended (overruled by [the verdict](../verdict.md))

**Found by** an independent check of a record of clients' requests.

**How it showed.** The store answered 403 to each write in `_delta_log`. The job and its `cancel` hung.

**Cause.** All attempts at a version shared one note, which said that the entry might still land. Only another entry
could close it, and that was denied too.

**Fix.** Each attempt has its own note, and takes it back if the store turns the write down, as a `.parquet` output's
does. One that gets no clear answer leaves the shared note, so that job still waits.

**Test.** `AJobFailsOnItsLastTryIfEachOfItsEntriesWasDenied` and
`test_a_job_whose_log_is_read_only_says_so_and_lets_others_pass`.

**Cost.** Such a job loses its work after 10 s, or at once without a cluster, where it used to wait for the repair.
