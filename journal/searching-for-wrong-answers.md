# Searching for wrong answers

**Problem.** Four bugs gave wrong rows past all tests. Each needed a shortcut or a history that small tables never get: the simulator
has 150 base rows, and the staircase starts at 8,192.

| Option | Verdict |
|---|---|
| Tables large enough for every shortcut | Not built: spilling alone needs tens of thousands of queries, and there are over a thousand pairs to reach |
| A field of `Tuning` for each choice | Not built: it would enter the stored formats |
| A hook that only tests set (`base/choices.h`) | Chosen. The program pays a test of one pointer for each choice |

[The search](../tests/search/README.md) runs the real coordinator and worker in the simulator's world, so a seed repeats. Its 450 seeds take
6 to 9 minutes of CPU on a busy machine. They reach all 1,137 allowed pairs of a shortcut and an option, the rarest in two seeds.
Threads, caches and lost files are left to two series of jobs on real clusters, `test_series_of_jobs.py` and `test_series_of_nights.py`.

## With the bugs put back

Each was put into a scratch copy, with the usual seeds.

| Bug | What was put back | Caught by |
|---|---|---|
| [A sketch forgot its hit](bugs/sketch-forgot-its-hit.md) | The cause | The search, in 9 seeds |
| [A capped bound passed for proof](bugs/capped-bound-passed-for-proof.md) | The cause | The search, in 4 seeds. It was 1 until seeds could take the sieve's margin away |
| [Two deals had one name](bugs/two-deals-with-one-name.md) | The cause, trust in kept work, and no check of the whole | The series of jobs, in 3 runs of 3, and 4 of their 6 tests. Without the cause, it passes |
| [A refresh dropped moved rows](bugs/refresh-dropped-moved-rows.md) | The cause, and no check of the sums | The series of nights, in its one run |

With their checks left in, the last two causes gave no wrong row. The series of jobs was written for the third bug, so it is no independent
proof. The search misses that bug, which needs two plans with the same chunks and other deals.

**Tried.** Letting a deal's sizes differ from job to job made the search catch it, in 1 seed. But a job then failed with no bug planted: it began
with the kept deal, lost a worker, and made another deal from the same plan. No real plan can do that, so the sizes stay the same on each cluster.

## What more seeds found

The first 100 showed [the known bug of zero queries](bugs/zero-queries-in-the-recall.md) 22 times. After its fix, runs of 2,500, 2,500 and 1,600
seeds on three versions of the search found no wrong answer. Nor did 12 seeds of the series of nights.

## Leads that were followed

**Spilled rows are counted and placed by different rules.** That is so if the training has branches, or if a tight threshold turns spilling off. The
counts then do not prove that a query's lists hold k rows. No query fell short in 100 seeds aimed at the first case. Even so, any join with a last
round now sends a short query to every stripe (`Itinerary.SendsAShortQueryEverywhereEvenInAPlainJoin`).

**`Outlook::ReachOf` may overstate the recall at k = 1.** The measurement takes a query's final floor for that of its first round, and over part of
its range a worse floor gives fewer further lists. We tried 32 sets and metrics of 8 to 256 dims, with 8 seeds each, at recalls of 0.9 and 0.98.
On average over the seeds, the report was never above the true recall, and was up to 0.06 below it where queries have one near copy. No run missed
its target. Nothing was changed.

**An `--approx --distinct-on` join with values of -9999 did not end.** Its tables were not kept. We ran 108 such joins of 3,000 x 40,000 rows, with the
value in whole rows, in one column or scattered. All ended, the slowest in 7 s where ordinary data takes under 1 s. So a large one may only have been slow.
