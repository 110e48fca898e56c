# No job could commit after deltalake had checkpointed a deleted null partition

**Found by** an independent test of the operator's tools. `fbaab8e` had it too.

**How it showed.** Another tool appended rows whose partition value was null, deleted or compacted them, and wrote a checkpoint. Every night then exited with code 3
at its commit, unable to read that checkpoint.

**Cause.** deltalake 1.5 declares a tombstone's partition values as required, and writes a null there. Arrow cannot read that column.

**Fix.** Where they are declared so, they are not read. The protocol makes them optional, and a vacuum goes by the path and the time.

**Test.** `test_a_checkpoint_with_the_tombstone_of_a_null_partition_stops_no_night`.

**Cost.** Such tombstones have no partition values in nearjoin's later checkpoints.
