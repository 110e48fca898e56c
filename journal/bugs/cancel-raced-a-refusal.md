# A cancel that raced a refusal gave one id two outcomes

**Found by** an independent record of clients.

**How it showed.** `cancel` came while the leader examined a job that it would refuse. It exited with 0 and used up the id, yet the join exited with 3.

**Cause.** A refusal looked for the job's record only if the output had another draft.

**Fix.** It also does if the leader knows a job with that id by then.

**Test.** `test_a_job_that_is_cancelled_before_its_refusal_has_one_outcome`.

**Cost.** None.

**A second cause.** An independent test saw it in 8 of 61 cancels after that fix, where the first saw 17 of 26. A cancel could still come while the refusal's history was stored.
The waiting submit now notes which of the two came first. The test is `test_a_cancel_that_comes_after_a_refusal_leaves_the_id_free`.
