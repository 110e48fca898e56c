# A slow worker with the first address got every step of one task

**Found by** a search of 100,000 simulator seeds: 17935, and earlier 44775 and 14863.

**How it showed.** Five small jobs did not end in 200 s. Each waited about 6 s at step after step for a worker that was 64 times slower, which is too short to count as late.

**Cause.** When a step began, workers were offered its tasks in the order of their addresses.

**Fix.** They are offered tasks in the order of their longest task in this job, shortest first (`cluster/coordinator/lineup.h`). A task that another worker finished first counts too.
An untried worker comes after those that took under 2 s, and one that was lost or sat out comes last. Seed 17935 now ends at 81 s.

Plain turns were rejected without a trial: they would hand single tasks to each slow or cut-off worker once in every job.

**Tests.** `SchedulerTest.AStepOfOneTaskGoesToAWorkerThatHasBeenQuick`, and the seed in `late_seeds_test.cc`.

**Cost.** The leader sorts the crew at each tick. Nothing is known as a job begins, so its first step goes to any worker, and may still wait for the slow one.
