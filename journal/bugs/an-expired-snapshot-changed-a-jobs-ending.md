# After its snapshot had expired, a committed job heard other endings

**Found by** an independent test of the clients under faults.

**How it showed.** Iceberg's maintenance expired a job's snapshot. A retry or a `wait` then raised `InputError`, and once a
later job had replaced the rows, `CancelledError`, which says that the job never committed.

**Cause.** A commit was known only by its snapshot, or by the table's property with the last turn.

**Fix.** Whoever is about to replace that turn first leaves an empty file that names its job. The property is the proof, so
the earlier job's client need not have lived to see its commit. Such a job is `committed`, and only reading its rows fails.

**Test.** `test_turns_and_files_outlast_their_snapshots` in `tests/python/test_iceberg_output.py`.

**Cost.** One more write for each commit, and one empty file that stays. Jobs that 0.4.0 replaced have none.

**A second test** still heard `CancelledError` if the data path had changed between the two jobs. The file is in the later
job's folder, so a retry now looks in all of the table's folders. That did not cover a rename: the file's name has a hash
of the table's name, to tell two registrations apart. [A property](iceberg-forgot-an-id-with-its-snapshot.md) does.
`test_a_job_whose_snapshot_has_expired_stays_committed_after_a_change` shows both.
