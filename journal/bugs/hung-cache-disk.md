# A hung cache disk stopped a job for good

**Found by** independent tests of index refreshes and of outputs.

**How it showed.** One worker of four had a `--cache` on a mount that never answered, and a join or an index build never
ended. A share that hung during a `.parquet` commit showed no cause.

**Cause.** These calls bypassed the store, and so its deadlines: the cache's reads, writes and deletions, and the looks
at an output's free space, links and folders. The worker still sent heartbeats, so it kept its stripes.

**Fix.** All of them have the store's deadline. A cache that misses it counts as empty, and gets no calls until the one
that it swallowed returns. So the worker stays useful, and the disk takes no more threads.

**Test.** `test_a_worker_does_without_its_cache_while_that_hangs`.

**Cost.** Each read of a cached piece passes to a spare thread and is copied once more, as a read of a file in the store
is. This was not timed.
