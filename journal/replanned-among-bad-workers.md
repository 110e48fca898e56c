# A job that is planned again among bad workers may fail

**Found by** the simulator: seed 28276 of 100,000, at 88da9d8. The product is unchanged. The simulator's judge was wrong.

**How it showed.** A sound job failed with the error of two workers that had the wrong `--serve`.

**Cause.** The job was planned for eight workers. Two were bad, two had not started, and two were paused for 5 and 11 s.
It was planned again for the four that answered. Two of those four met the same error, which is over a third, so the
error counted as the job's.

**Why it stays.** Six of eight were bad or lost. The promise covers a quarter, and [its limits](../docs/guarantees.md#lost-workers)
say that beyond that the job may fail with the bad workers' error. The simulator allowed a failure if the bad workers were
over a quarter of a job's first plan, and did not look at later plans.

**The judge now.** In a storm it also allows one if they are over a quarter of a later plan, and over a quarter of all workers are bad, down or paused
at the moment when that plan is stored. The first condition alone would excuse a plan for the six sound workers of eight.

**What would help.** A leader forgets which workers have failed when it starts the new plan, and judges errors by that
plan's count of workers. It could keep the first plan's count, but a job that is at fault would then fail later.
