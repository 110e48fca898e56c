# A job waited for ever for an output that had been deleted (overruled in part by [the verdict](../verdict.md))

**Found by** a reading of the project's own records, and then shown by an independent test.

**How it showed.** The output was deleted while no leader ran. The next leader showed the cause, and never ended the job.

**Cause.** A leader that has never seen the output takes it for a mount that only it lacks.

**Fix.** Every 10 s it asks the workers. If all that are alive answer, they are over a third of the fleet, and none finds
the job's probe, the job fails with that cause.

**Test.** `test_a_job_whose_output_is_deleted_while_the_leader_is_down_fails` in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** If every node runs for 10 s without the output's share, its jobs fail where they used to wait. That looks just
like a deleted folder, and a leader that had seen the output failed them already.
