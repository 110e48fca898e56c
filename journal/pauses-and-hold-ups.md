# Remedies that wait until they pay

Figures are **simulated** unless they say otherwise: `simulate scale --text --workers 8`, seed 0, one run each. Those workers' speeds differ by up to twice.

## The problem

On 120 real machines, one worker paused for 6 s in every 13 had 3,214 tasks redone, and scoring took 1.4 times as long. With no fault, relief ordered 425 copies.
Both remedies were safe, and neither asked what it cost. A silence of 2 s was a death in a job of any size. A long queue got a copy even while every worker was busy, when no copy can gain anything.

## The rules

**A silent worker is awaited for as long as its repair would take** (`grace.h`): the usual time of its products' tasks, a load of its lone stripes, and the usual time of its own tasks.

| Detail | Why |
|---|---|
| At most five silence limits in all, and none after a closed connection | A real death costs at most 8 s more among 256 workers |
| Waits that end in a loss may take a 16th of the job's time | Short jobs hardly wait, and deaths one after another do not add up |
| A worker's earlier silences are taken off its wait, and repaid by half of the time in which it is heard | Without that, one that ran for 0.2 s in every 3.7 held a real job of 7 s for 62 s. A like job now takes 14 s |
| 2 s more where the base is on scratch | Any loss then has every holder load more of it again |
| No task grows late meanwhile, and no link is blamed | Its peers all report it, and their sum would put it out on its return |
| One that returns after its loss gets back the blocks where it is ahead, and repairs of its stripes are called off, once | A worker that keeps leaving must not keep a repair from ending |
| One that sits out for the store serves its rows, and keeps its blocks for their usual time | No chunk is read again for it |

**A holder is relieved once the others have idled for as long as a copy takes** (`hold_ups.h`). Only idleness beyond its own, and beyond a fifth, counts, and only while the oldest blocks wait for it.
Its queue must outlast four copies at the pace at which it has shrunk. Its longest lines then get one copy each, on the idlest workers. Holders predict no tile's cost any more.

## Measured

| Seconds, and relief copies | 0.4.0 | These rules, on the old ranks, as first written | Now, with the elevator's turns |
|---|---|---|---|
| Undisturbed | 459, 45 | 443, 6 | 440, 6 |
| Any one paused for 6 s in every 13 | 652, 91; 266 tasks redone | 479, 0; 1 task | **465, 0**; 1 task |
| A quarter falls silent at 75% | 532, 34 | 531, 1 | 524, 4 |
| One ten times slower from 25% | 632, 50 | 710, 11 | 571, 11 |
| One with a third of a core | 515, 39 | 555, 8 | **531**, 10 |

The pauses' row is the first rule's own gain, since no copy is ordered in it. The undisturbed row is the second's. The last row is a loss of 3%.

| Option | Result | Verdict |
|---|---|---|
| No relief at all | Undisturbed, 465 s | The few copies that are left gain 5% |
| Only a holder without tiles is idle | The slow one costs 704 s, since the others fill their time with stops for a few tiles | Stops count as idleness: 571 s |
| Bear a quarter, and wait for two copies' time | Undisturbed, 450 s and 2 copies | Not kept |
| Price a copy by its measured load alone, and ask that the queue outlast one | With free links, eight equal workers ordered 28 copies in the last seconds | The plan's price is the least, and the queue must outlast four: 3 copies |
| Delete the raising of predicted loads for a holder that lacks CPU time | An exact job of 21 s took 25.6 s with a throttled holder, against 22.5 s in 0.4.0. Evidence takes 6 s to gather | That rule stays |
| Let a worker that sits out for its CPU serve its rows | With 2% of a core, a real job took 28 to 41 s, against 10 to 12: every stripe was gathered from its products | Removed |
| Remember slow holders from pass to pass | A tenfold slow worker still cost 1.6 times | Removed |
| Give late blocks a second owner while most workers idle | With stops as idleness, the slow holder had 169 blocks done twice, in 561 s | Not while an elevator is busy with them: none, in 571 s |

On four **real** workers that shared two busy cores, two restarts as a text join began made them read 2.5 times as much in 0.4.0, and now 0.9 to 1.2 times.
Restarts during the reading cost 1.3 to 1.6 times, since the survivors took the stripes and the newcomers loaded them too. A newcomer now takes such repairs over: 1.2 to 1.4 times.

## What is left

1. Six copies on eight uneven workers project to 90 on 120, and three on equal ones to 45. The target is 40. Nearly all come in the job's tail.
2. A pause of over 10 s still costs its owner's parked tiles, and the chunks that are read again before it returns.
3. Revisions have no budget: a fleet that keeps swinging by half can be planned again at each swing.
4. Busy cores still count as progress when a job is judged stuck. The log only names the oldest block and its holder, once that has waited for a minute.
5. The sources grew by about 350 lines, since the waits are new and only the forecasts of queues went.
6. **A regression, found by an independent test:** four workers that pause in turn for 3.5 s each hold a job for 42 to 70 s, against 21 to 28 before and 8 undisturbed. In passes it ended only once the pauses did.
   Each worker repays its debt before its next pause, and only waits that end in a loss use the job's budget. All waits should. `tests/known_issues/test_costly_pauses.py` shows it.
7. One pause of 3 s among eight workers repeats no work, but made them read 1.39 times as much on a busy machine and 1.5 to 1.7 times on a quiet one, where a third more is allowed. The others [keep stopping for trickles](order-of-work.md#what-failed-or-was-not-built) meanwhile. The same test file shows it.
