# A job that is planned again among bad workers may fail

**Found by** the simulator: seed 28276 of 100,000, at 88da9d8. Nothing was changed, and the seed still fails.

**How it showed.** A sound job failed with the error of two workers that had the wrong `--serve`.

**Cause.** The job was planned for eight workers. Two were bad, two had not started, and two were paused for 5 and 11 s.
It was planned again for the four that answered. Two of those four met the same error, which is over a third, so the
error counted as the job's.

**Why it stays.** Six of eight were bad or lost. The promise covers a quarter, and [its limits](../docs/guarantees.md#limits)
say that beyond that the job may fail with the bad workers' error. The simulator allows a failure if the bad workers are
over a quarter of a job's first plan, and does not look at later plans.

**What would help.** A leader forgets which workers have failed when it starts the new plan, and judges errors by that
plan's count of workers. It could keep the first plan's count, but a job that is at fault would then fail later.
