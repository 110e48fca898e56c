# Two simulator seeds end too late (open)

**Found by** a search of 100,000 simulator seeds, at 88da9d8.

**How it showed.** "A healthy core does not finish". Neither hangs: in a scratch build with ten times the limits, each ended and passed every other check. The limits stay as they are, so 29256 still fails. 99570 now takes another course, and passes.
Others of that search were the fault of a slow worker, which [got every single task](slow-worker-got-every-single-task.md) or [kept its stripes](slow-holder-kept-its-stripes.md). Those are fixed.

## Seed 29256, which ends at 507 s

The maker of a finding sends it whole to the three other roots of the relay tree, and to its own four children. With payloads counted a thousandfold, that is over 550 MB on a link of about 4 MB/s,
or 150 s, and it happens twice in the first job. The seed's two slow workers have no part in that wait.

Another maker would not help: it would send four copies, and the first root four more after it. A fix would pass a finding from root to root, in pieces. The simulator would not show
that gain, since it counts a piece a thousandfold too, and this finding is one piece. It was not built: it changes how every job starts, for speed alone.
`late_seeds_test.cc` expects the seed to fail.

## Seed 99570, which ends at 532 s

This is the simulator's fault. The only worker computes nearly all the time. The first guess was that the estimate of its work leaves out APPROX's sample, but the first two jobs have that too.

A computation takes the seed's usual time, multiplied by its predicted cost over the mean of all that the process has computed, up to eightfold. That mean spans jobs. The third job's predictions are
learnt from the jobs before, and are thousands of times theirs. So its tiles take 0.9 s and not 0.11 s, which `KeepWorkFeasible` does not allow for.

Starting the mean afresh with each job, in `Process::Execute`, should mend it. That would lighten the work of many seeds, and an independent check confirmed both: it would cut the eightfold tiles of 300 seeds from 190 to 6. So it should come with long tiles that are drawn on purpose, and was not done.

`replay 49 --hazard standby-input-unmounted` once missed the limit too, and looked alike: three jobs of many forced tiles ran in a row, and in the last the workers computed for 63% to 95% of the time.
