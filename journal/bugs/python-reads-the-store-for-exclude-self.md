# Python's `exclude_self` needs the store on the client (open)

**Found by** an independent test of the fixes to the Python package.

**How it shows.** A cluster's job has `exclude_self` and two different tables on S3, which the client cannot read. If the store
is silent to the client, the call waits for all of its retries, which took 152 s. If the ids are row numbers, a sound job is refused.

**Cause.** Row numbers name the same rows only if one table is the start of the other. Python opens both tables to see
whether they have ids, and if not, compares their vectors.

**Why it is open.** Only the tables' contents tell. The command line rightly allows such a job, so the leader cannot refuse it.
Skipping the check would exclude wrong rows in silence. These were weighed, and not built:

| Idea | Why not |
|---|---|
| Give up on the store sooner | A table that cannot be opened is taken to have ids, so a slow store would switch the check off |
| Let receipts carry a checksum of the first rows of both tables | A job does not read them all under a filter, through an index, or with kept stripes |
| A step of its own that compares them on the cluster | It would work, but needs a new option, kind of task and plan format |

**Test.** `tests/known_issues/test_client_without_the_store.py` shows the refusal.
