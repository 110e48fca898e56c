# A client that was paused gave up on a healthy cluster

**Found by** an independent test of limits and guards.

**How it showed.** After a SIGSTOP that was longer than its patience, `wait` exited 4 on waking, though the job had committed.

**Cause.** It measured its patience by the clock, and so laid its own pause to the cluster.

**Fix.** It counts the ticks of its own loop, as the roster does.

**Test.** `test_a_client_does_not_count_its_own_pause`.

**Cost.** Four timers a second.
