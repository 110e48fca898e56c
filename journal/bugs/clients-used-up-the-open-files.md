# Waiting clients used up the leader's open files

**Found by** an independent test of limits.

**How it showed.** With 35 clients and 40 descriptors, the leader could not open a file, so the job that they waited for never committed.

**Cause.** A node accepted callers without a bound, and its page up to 256 whatever the limit.

**Fix.** Clients and callers that have yet to show a key share a quarter of the limit, and the page gets an eighth. Past that, the oldest
is dropped, and a client then calls again. Refusing the newest would let waiters lock out a `cancel`.

**Test.** `test_callers_leave_the_leader_the_files_that_it_needs`.

**Cost.** Each client past the bound costs about two handshakes a second.
