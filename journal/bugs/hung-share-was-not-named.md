# A worker whose share stopped answering in mid-job was not named

**Found by** an independent test of the control plane. The simulator found the last part, once it drew calls that never return.

**How it showed.** Others took over its late tasks, night after night, and `sat_out` was empty. A worker that hung on the plan held up each job for 15 s, one such worker after another.

**Cause.** Only the calls that begin a job were timed, and each job began with no memory of the one before.

**Fix.** A worker reports its oldest call to the store, and the longest that has ended. It sits out once that call is 10 s old and four times as long as any worker's that has ended,
provided that few workers wait and another has had an answer since. Without such an answer it takes 25 s. A job that ends sooner names it, if the call is 2 s old.
A worker that ended a job waiting for the store gets 2 s to begin the next.

Timing whole tasks was rejected, since a long task would have benched one worker after another.

**Tests.** `test_a_worker_whose_reads_of_the_input_never_return_is_named`, `CrewTest.AnUnansweredCallIsAWorkersOwnOnlyIfTheOthersGetFarQuickerAnswers`, and the simulator's `store-hangs`.
Its longest wait fell from 181 s (500 seeds) to 42 s (1,000) with the last part.

**Cost.** A lock for each call to the store.
