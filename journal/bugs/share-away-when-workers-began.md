# A share that was away for 2 s failed a job that had just been accepted

**Found by** an independent test of the remedies for lost mounts.

**How it showed.** Exit 3, "a worker does not see the job's folder", if the output's share was away when the workers began. The same loss of `--state` failed it too.

**Cause.** A worker looked once for the job's plan and marker. A miss was a lasting error, and enough of those fail a job at once.

**Fix.** The worker looks again for 10 s, and only then has a lasting error. Meanwhile it reports the miss as a trouble that has lasted long already. So a worker
that alone lacks its mount still sits out at once, and holds no job up.

**Tests.** `AbsentShareTest`, for both shares, and `test_a_share_that_is_away_just_after_the_acceptance_only_delays`.

**Cost.** A job whose folder no worker sees fails after 10 s, and no longer at once.
