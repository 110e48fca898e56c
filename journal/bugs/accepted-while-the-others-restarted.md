# A leader without the output accepted a job while all other nodes restarted

**Found by** seed 64 of the fault run with partitions, at 09cde7e5. It failed again in one of three replays.

**How it showed.** Every node was killed for 4.5 s, but for a standby that lacked the output. That one took over, and accepted a job with `--min-workers`
on its own disk. The workers were back about 0.4 s later, found no marker, and the job failed.

**Cause.** A leader waited up to 8 s for the word of workers that were lost during an admission, but not at all for those that were lost just before it.
With no standby to ask either, silence counted as consent.

**Fix.** If no standby answers, workers that were lately lost get the same 8 s. They then contradict the leader, and a standby takes the job.

**Tests.** `OthersRestartTest`.

**Cost.** With the standbys down and all workers lost in the last minute or so, the first job for an output on a file system is accepted 8 s later.

**Still open.** After a longer absence, or with one coordinator, the job is accepted and [fails](accepted-under-a-mount-point.md) as before. Two cures were weighed, and not built:

| Cure | Why not |
|---|---|
| Accept nothing without a second opinion | A launcher could not queue the job that brings its workers while a standby is down |
| Let a standby write the marker again | It cannot tell a marker on another machine's disk from a deleted output, which must fail the job |

**That wait caused a bug,** which a run of all tests on a busy machine found. A client asked only every 2 s whether the leader was at work, so one with `--patience 2` gave up on a job
that was then accepted. With `--min-workers` and so little patience, it now asks four times a second. The test is `test_a_client_bears_with_a_leader_that_awaits_lost_workers`.
