# One of two first partitions fails for its types, if they are written at once (open)

**Found by** an independent test of [the fixes to a partition's types](bug-types-of-partitions.md).

**How it shows.** Two processes write the first two partitions of a new table, one with `int32` ids and one with `int64`. The one
that commits second is scored in full, and exits with code 2. One after the other, both commit. Nothing is lost, and a new job
for that partition is converted.

**Cause.** A job's types are fitted to the table when it starts or goes on. Both started while the table had none.

**Why it is open.** A job that is already scoring has written its parts in its own types, so they would all have to be written
again. Going by the other job's types before that one commits was tried for queued jobs, and failed sound ones.

**Test.** `tests/known_issues/test_first_partitions.py`.
