# The text job in the simulator, and what a job's effort is

All figures are **simulated**, on the order of work of 0.4.0. They are the baseline for changing that order.

## The problem

The [full job on text](full-run-on-text.md) collapsed, and the simulator could not have shown it. Its blocks were priced at ten tiles, and the real room for codes and inboxes was given to tiny rows, so neither ever filled.
Of progress, a seed asked only that its jobs end. Work may always be repeated, so no check of rows notices waste.

## The shape

`simulate scale --text` keeps what one worker meets, and leaves out the fleet's size.

| | The full job | Here |
|---|---|---|
| Stripes of a worker, and those with codes | 11, 1 | The same |
| Blocks of a worker, and those open | 44, 25 | The same |
| Tiles of a block, as a share of the stripes | 0.75 | 0.79 on 32 workers |
| Stripes of a query | 2.5% | Far more, since a block has 8 queries and not 7,670 |
| Tiles that are parked | About 60% | About half |
| Rows and seconds | | A tenth's: 3 ms a query, and 0.23 s a stop |

- **Why a tenth's seconds.** Every block looks at its tiles at each tick, so a run costs its virtual time. The full job's would take ten times as long, projected.
- **Wide probes** come from rows that are spread around their centres, and not from `--nprobe`, which would lose the last round. On 12 workers, spreads of 1.1 and 1.5 gave 0.48 and 0.89 tiles for each stripe. It is 1.3.
- **An inbox for a tenth of the bytes never filled.** An owner parks all its tiles of one size or none, and tiny tiles have few sizes. With 14, 18 and 25%, eight workers found theirs full 2, 11 and 10 times. It is 25%.
- **Left out.** A tile costs the same whatever its queries. A stop inside a search costs nothing. An inbox in memory keeps its real size, since it counts records too.

## The collapse

    build/bin/simulate scale --text --workers 32 --only "from 25%"
    python tests/sim/plant_bugs.py --only overdue

The plan has 3,520 stops, 352 copies and 256 reads. At the workers' speed, scoring would take 300 s. Each row is one run of seed 0.

| 32 workers | Seconds | Stops | Full inboxes, declined tiles | Relief copies | Stripes, chunks read again | Tiles, tasks redone | The oldest block stood, s |
|---|---|---|---|---|---|---|---|
| Undisturbed | 715 | 7,685 | 334, 2,139 | 150 | 0, 0 | 14, 1 | 61 |
| **No line is ever overdue** | 879 | **31,764** | 0, 0 | 123 | 0, 0 | 6, 0 | 58 |
| One worker paused for half of each second | 717 | 8,068 | 362, 2,566 | 158 | 0, 0 | 4, 0 | 28 |
| Any one paused for 6 s in every 13 | **1,163** | **49,270** | 2,263, 3,552 | 386 | 0, 475 | 19,410, 778 | 171 |

- Without the rule of `27e81033`, elevators stop four times as often, and scoring takes 763 s in place of 598. Stops then have 31% of its time, where the real collapse had 48%. So it is the same fault, but milder in seconds.
- **With the rule, workers are busy for only 53% of the job,** and the leader orders copies with no fault. Real workers showed both.
- **Pauses of 1.4% of the capacity cost 63% more time,** and more stops than the old collapse.
- The standstill is one maximum, and varies twofold between like runs. It does not tell the collapse from a sound run on 32 workers, so it has no bound yet.

On eight workers, whose plan has 880 stops and 88 copies:

| | Stops | Copies | The oldest block stood, s |
|---|---|---|---|
| Seeds 0 to 5, with free links, messages and store | 769 to 1,486 | 106 to 131 | 19 to 46 |
| Seeds 0 and 1 with the default limits, and no line ever overdue | 4,209, 2,688 | 126, 112 | 86, 103 |

So the undisturbed text job may have 2.5 times the plan's stops, twice its copies, and just its reads.

## The bounds of every seed

These are multiples of the plan's, for each life of the mean worker, in the first 14,600 seeds. Without that last part, one seed with churn read 25 times its plan.

| | Median | 99% | Most, and its seed | Bound |
|---|---|---|---|---|
| Stops | 0.4 | 1.8 | 5.2, in 12114 | 6 |
| Copies | 1.0 | 2.4 | 5.1, in 8554 | 6 |
| Reads | 1.0 | 2.1 | 5.0, in 711 | 6 |

Each bound is the next whole number. Calm seeds are no better than stormy ones, so both have the same. Of 3,000 seeds, about 35 fill an inbox and 160 drop codes.
