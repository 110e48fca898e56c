# Keeping finished work

## The problem

Below a plan's fewest workers, a revision started over, and first waited for as long as that would cost. Losing half of eight workers at 80% took 3.2 times the ideal under APPROX,
and 3.4 under EXACT in passes. A fleet that grew kept its passes. And a block lived only in its owner's memory. By `explain`, the full job on 600 one-core workers has
7% of its exact blocks under way at once, so each lasts that share of hours. Under APPROX it is 13%, of a few minutes.

## What a revision keeps

| Choice | Taken | Why not the other |
|---|---|---|
| Store the lists and deals, or make them again | Make them again, and require the same hash | They are pure functions of a few fields, which the revision keeps. Recovery relies on that already |
| Cut new stripes and record the lists that saved answers cover, or regroup the same stripes | Regroup | New cuts are known only after the reading, and would split a pass at each end. Answers also name the stripe that has their carried columns. With the same stripes, survivors keep theirs |
| Workers skip what is done, or the leader | The leader, by receipts in the plan | If an inherited file is lost, its task simply runs. Two leaders agree, since one plan is stored |
| Keep all queries, or only the unanswered | The unanswered | See the second row below |

A block's parts are all inherited or all new, since each pass writes the rows whose carried columns it holds. An old plan's worker has another run id, so its receipts count for nothing.
An old leader may still commit the old plan whole, and then the first outcome wins, as ever.

Multiples of the ideal, for eight workers in pairs on four cores of a busy Xeon, and a base of 2M x 64. Each is one run, with the undisturbed digest.

| Change | Half lost: APPROX; EXACT in passes | Three quarters lost: APPROX; EXACT |
|---|---|---|
| Before | 3.24; 3.37 | Neither had ended in an earlier trial |
| Inherit parts, answers and the calibration, and plan at once | 1.14; 0.85 | 1.48; 1.41. Two workers needed 3 and 2 passes |
| Drop answered queries, try smaller stripes, and never trade a pass for a copy. Timed together | | 1.03; 1.11, in one pass |

Three runs of each cell on an idle EPYC, with eight clusters side by side on four hardware threads each:

| Job | Half lost | Three quarters lost | Grown fourfold |
|---|---|---|---|
| EXACT | 0.73-0.83 | 0.77-0.78, in the two runs that lasted until the loss | 0.82-0.91 |
| APPROX | 0.87-1.10 | 0.75-1.21 | 0.80-0.81 |
| EXACT in passes | 0.89-0.98 | 0.78-0.96 | 0.97-1.01 |
| APPROX in passes | 0.79-1.18 | It does not fit | 1.03-1.07 |

These flatter: the undisturbed runs all ran at once, and so were slower, which also made the losses come later than 80%. Three more runs on the busy Xeon gave 0.90 to 1.21 for APPROX with half lost.
With three quarters lost, runs in which other programs took under a tenth of the cores gave 0.80 to 1.11. The others gave 1.64, and twice over 1.88.
In one of those a survivor sat out for its slow CPU, and the job waited 50 s to fit. Such a worker now counts if its room is needed.

## Short blocks, or saved ones

CPU in nanoseconds for each byte of input, in two runs on those cores:

| Queries in a block | 14,455 | 8,192 | 4,096 | 2,048 |
|---|---|---|---|---|
| APPROX, 3M queries | 55, 60 | 59, 60 | 62, 61 | 65, 65 |
| EXACT, 1M | | 119, 123 | 125, 107 | 157, 151 |

An exact block of the full job would need about a hundred queries to take seconds. So blocks keep their size, and a long search stores a waypoint: its best rows, and a hash of each answered visit.
A hash, and not a place in the itinerary, since the next owner visits in another order, and perhaps under another plan. Writes are bounded at 64 KiB a second for each thread. For the full job that projects
to one a minute, and to almost none under APPROX. A search looks for a waypoint only once it has run for 2 s, so short blocks make no call. APPROX's last round is not saved: its lists
follow from the floors before it. No gain in time was measured, since the jobs above have no long block.

## More stopped workers than a plan can spare

Stopped workers counted as members until they exited, so the job lacked nobody. If the others had no room for their stripes, it stood still for the 25 s of the hand-over.
Counting them as lost at once would be simplest. But a short job often ends while they still serve: 9.5 s against 12.5 with kills. So the job lacks them at once, and is planned again after the usual 5 s without progress.

These are **measured** seconds for EXACT on 300k x 2M x 128, when five of eight workers go halfway. Each is one run on a busy machine.

| Undisturbed | Killed | Stopped, before | Stopped, now |
|---|---|---|---|
| 16 | 23 | 46 | 29 |

## Not built

- Survivors read their share of the inputs again. That took 1 to 4 s here, but with a slow store it is the larger part of a revision's cost. Their products could outlive the run, as stripes do.
- An index's build still starts over.
- Stripes regroup only into equal passes. If their number has few divisors, saved answers may be given up.
