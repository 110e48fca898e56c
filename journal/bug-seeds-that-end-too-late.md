# Four simulator seeds end too late (open)

**Found by** a search of 100,000 simulator seeds, at 88da9d8.

**How it showed.** "A healthy core does not finish". None of the four hangs: in a scratch build with ten times the limits, each ended and passed every other check. The limits stay as they are, so the seeds still fail.

| Seed | Last job ends at | Cause | What a fix would take |
|---|---|---|---|
| 44775 | 237 s | When a step begins, workers get its tasks in the order of their addresses. The first is 64 times slower, so each of five jobs waits 5 s for it at about ten steps of one task. That is too short to count as late. Seed 14863 is alike | Give single tasks to a worker that has been quick |
| 29256 | 507 s | The maker of a finding sends it whole to each of the other roots of the relay tree. With payloads counted a thousandfold, that is over 550 MB on a link of about 4 MB/s, or 150 s, and it happens twice in the first job | Pass a finding from root to root, in pieces |
| 48568 | 368 s | Two of twelve workers sit out, and a third is 64 times slower. It alone holds two stripes. They get no other copy, since every worker is full and none gives up a stripe that has only two | Move a stripe away from a slow holder, where there is no room to copy it |
| 99570 | 532 s | The only worker computes nearly all the time, for three jobs of many forced tiles. The simulator's estimate of that work seems too low: it leaves out the sample that APPROX answers first | Mend the estimate, in the simulator |

**What was tried.** No fix. The first three would change how every job is scheduled, for speed alone. They have no test of their own: `build/bin/simulate replay SEED` shows them.

**One more.** Since a leader looks for a job's probe before it accepts the job, seeds take other courses, and `replay 49 --hazard standby-input-unmounted` misses the limit too. It looks like 99570: three jobs of many forced tiles run in a row, and in the last the workers compute for 63% to 95% of the time. It was not run with longer limits.
