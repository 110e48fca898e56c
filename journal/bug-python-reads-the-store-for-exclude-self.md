# Python's `exclude_self` needs the store on the client (open)

**Found by** an independent test of the fixes to the Python package.

**How it shows.** A cluster's job has `exclude_self` and two different tables on S3, which the client cannot read. If the store
is silent to the client, the call waits for all of its retries, which took 152 s. If the ids are row numbers, a sound job is refused.

**Cause.** Row numbers name the same rows only if one table is the start of the other. Python opens both tables to see
whether they have ids, and if not, compares their vectors.

**Why it is open.** Only the tables' contents tell. The command line rightly allows such a job, so the leader cannot refuse it.
Skipping the check would exclude wrong rows in silence.

**Test.** `tests/known_issues/test_client_without_the_store.py` shows the refusal.
