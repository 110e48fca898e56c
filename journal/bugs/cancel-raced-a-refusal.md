# A cancel that raced a refusal gave one id two outcomes

**Found by** an independent record of clients.

**How it showed.** `cancel` came while the leader examined a job that it would refuse. It exited with 0 and used up the id, yet the join exited with 3.

**Cause.** A refusal looked for the job's record only if the output had another draft.

**Fix.** It also does if the leader knows a job with that id by then. A cancel that is still being stored can be missed.

**Test.** `test_a_job_that_is_cancelled_before_its_refusal_has_one_outcome`.

**Cost.** None.
