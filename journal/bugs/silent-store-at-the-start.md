# With a store that was silent at a job's start, the command said nothing for 152 s

**Found by** an independent test of the manual.

**How it showed.** No line named the store, and `--patience 5` had no effect.

**Cause.** A leader that answers pings counted as being at work, and in one process there were no pings.

**Fix.** The answer to a ping names any call to the store that has lasted 10 s. The client warns of it, and from then on its patience runs. A listing only gets the warning, since a large one is slow on a sound store too.

**Test.** `test_a_store_that_is_silent_from_the_start_is_named`.

**Cost.** A submit that itself takes longer than its patience exits 4 if any such call hangs on the leader, even another job's.
