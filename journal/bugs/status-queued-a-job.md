# `status ID` put a cancelled job back in the queue

**Found by** an independent test of endings.

**Cause.** It sent the same request as `wait`, which queues a job again that a cancel could not end.

**Fix.** Its request only looks. A job that has an outcome and is out of the queue shows as unknown, and stays out.

**Test.** `test_status_queues_no_job_again`.

**Cost.** None.
