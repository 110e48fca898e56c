# Very many files passed `--memory`

**Found by** an independent test of `--memory`.

**How it showed.** A join of 30,000 small files passed 150 MiB. On a cluster, so did the worker that made the plan.

**Cause.** One copy of a plan took 700 bytes for each file. A heap profile showed six copies while the plan was stored.
Nothing counted any of them.

**Fix.** A job is refused after its listing, with both figures, if the process that would plan it lacks room for those
copies (`work/file_lists`). The plan counts the copies that stay beside the rows. A worker that plans frees its listings
first. [The listing itself](memory-of-listings.md) was counted later.

The new test also crashed the leader. With one small worker and so many files, `LayOutOpening` had room for one task at
once, and divided by zero. It now plans at least one full task.

**Test.** `test_workers_open_very_many_files_within_their_memory` and the one after it. `tests/job/opening_test.cc` has the division.

**Cost.** Jobs that ran past their memory are now refused. Sharing one list among a plan's copies would let them run, and
was not tried.
