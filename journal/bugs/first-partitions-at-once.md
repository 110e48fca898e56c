# One of two first partitions failed for its types, if they were written at once

**Found by** an independent test of [the fixes to a partition's types](types-of-partitions.md).

**How it showed.** Two processes write the first two partitions of a new table, one with `int32` ids and one with `int64`. The one
that committed second was scored in full, and exited with code 2. One after the other, both committed. A test of upgrades saw the same for a
night that 0.2.0 had queued behind one with wider ids.

**Cause.** A job's types are fitted to the table when it starts or goes on. Both started while the table had none.

**Fix.** The commit converts parts that no longer fit, by the same rules and casts, and publishes
[the copies](null-column-after-compaction.md). That happens within the loop that races for a version, so no window is left.

Fitting the job once more before its commit would score it all again, and two short jobs would still meet after that look. Going by the other
job's types before that one commits was tried for queued jobs, and failed sound ones.

**Tests.** `tests/e2e/outputs/test_retyped_partitions.py` and `tests/delta/retyping_test.cc`. In 25 races of four processes, all 100 jobs committed, and 24 were converted.

**Cost.** Only such a job pays: its result passes once through the leader, and takes twice its room until the job ends.
