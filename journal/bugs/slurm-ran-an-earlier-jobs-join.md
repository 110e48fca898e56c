# `slurm.sh` ran the join of an earlier job with its number

**Found by** an independent test of the operator's tools, with a stand-in for Slurm.

**How it showed.** A join that `scancel` had ended replaced its output later, when another job got the same number.

**Cause.** The state folder was named by the number alone, and its queue still held that join.

**Fix.** The name also has a hash of the Slurm cluster, the working folder and the arguments. So a job can meet only a join that is the
same as its own, which then replaces it. We first had the script cancel what it found, but a job that no worker has seen cannot be cancelled.

**Test.** `test_a_job_with_a_used_number_does_not_run_the_earlier_ones_join`.

**Cost.** None.
