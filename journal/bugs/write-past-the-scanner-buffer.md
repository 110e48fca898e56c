# APPROX wrote past a buffer at 300, 400 or 784 dims

**Found by** an independent test of the kernel, and by another of indexes.

**How it showed.** `--approx` on dims that are no multiple of 64 mostly crashed once the job fell back to the exact method. In 12 of
some 110 runs it exited 0 with wrong rows, one with a base id that no row has.

**Cause.** A shard that can sieve pads its points to a multiple of 64, and others to one of 16. The scanner sized its buffer by the padded
length, but the finder cut tasks by the dims rounded to 16. At 300 dims, 862 queries came where 819 had room.

**Fix.** `StrideOf` is the one place that rounds. The limits on a task's queries and on a cell's rows take the stride, and no longer round
anything. The cell's limit had the same mistake, which only made a bound on memory too low. The scanner refuses a task that it has no room for.

**Tests.** `Paths.FullTasksInASievingShardWhoseDimsArePadded`, and `test_a_base_that_is_padded_for_a_sieve_and_then_joined_exactly`.
Without a sanitizer the old program fails the latter only now and then, so CI runs both under AddressSanitizer.

**Cost.** Up to a sixth fewer queries in a task at those dims.
It could not be timed against the old program, which crashed in all three runs.
