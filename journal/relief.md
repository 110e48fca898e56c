# One rule for further copies of stripes (overruled in part by [remedies that wait until they pay](pauses-and-hold-ups.md))

## The problem

In [the full job](full-run.md), relief first made what it was to relieve: 858 copies in 30 s, which pushed each other out. In the second run it copied all stripes of each holder that was merely ending its queue, and the tail took 68 s.
Bounds and patience mended both, but left four mechanisms: the age of a stripe's oldest offer, most workers being idle, measured speeds, and a model of the burdens.
None asked whether a copy would come in time. An age says nothing once all blocks are open, and speeds could not be measured where queries probe.

## The rule

A holder reports the seconds that each stripe's waiting tiles would take it. The leader evens those out among each stripe's holders, by their own paces (`work_left`).
A stripe that then ends well after the median worker, for three seconds on end, gets a copy on the worker that is free first, **if it ends sooner with that copy, load included**. The predicted loads go through the same rule before any is measured.

| Detail | Why |
|---|---|
| A queue counts for the blocks to come too, but only an idle worker can take those | An exact join has few blocks open, and a short queue is no free time |
| A holder's forecast counts up to three times the age of its oldest tile | Tiles differ a hundredfold |
| A sixteenth of the workers load at a time, and not from the late holder | Loads slow their sources and takers |
| A holder that was relieved takes no copy, and keeps its help | With its queue gone it looked free, and was given the next late stripe |
| A load that has outlasted most others, and the reading, is taken to need as long again | It has no tiles to report |

## What each step gave

These are **simulated** means, for EXACT on 32 uneven workers with two copies of each stripe. A quarter of the way in, one worker falls to a tenth of its speed, and may cost 13.5%.

| Relief | Seeds | Undisturbed, s | With the slow worker | The worst ratio |
|---|---|---|---|---|
| The four mechanisms | 6 | 157 | 158 | 1.10, and 1.18 on an earlier commit |
| Seconds left, poured evenly among the holders, with twice the load as the price | 6 | 150 | 166 | 1.25 |
| **By each holder's own pace, and the load's own price** | 8 | 150 | 158 | 1.12 |
| That, if busy workers counted as a fifth idle | 8 | 150 | 156 | 1.08. Not kept, since sound fleets would copy more |

That was the failure of `LossesCostLittleMoreThanTheirShare`. The undisturbed time went from 137 to 172 s with the workers that happened to share a stripe, since nothing helped a slow pair, and the test is a ratio to that.
My first version failed for a like reason: it took the slow holder for half of its stripe, so its partner never looked late.
A slow store then caused needless copies, since a second copy that had been loading all along counted as given up. A first load is now late only once the reading is over.

A fifth of the full job, **simulated** on 120 uneven workers with 24 hot stripes. Each is one run, and main moved between the two.

| Placing | From the last stripe to the last block, s | Further copies | With a quarter lost at 330 s |
|---|---|---|---|
| A copy for each 0.65 of a worker's load | 145 | 29 | 83 s more |
| **A hot stripe on every worker** | 137 | 14 | 73 s more |
| That, and no worker takes two lost stripes before all have one | 137 | 14 | 75 s more. Not kept |

Reading the lost quarter again takes 60 s of that. Offering each parked tile to all copies, and not to one, gave nothing among 24 workers: 201 s against 197, over four seeds.

## A slow holder in a short job

Where blocks come in waves or in passes, a slow holder's queue is short, and each pass forgets what the last one showed. So the rule made one copy or none, and the job took twice its floor.
But a worker already reports how much of the CPU time that it wants it gets. While most blocks are to come, one that lacks 1.75 times what the median does has its predicted loads raised by as much, and the same rule then copies its stripes.

These are **measured** seconds for 1M x 3M x 128 on six workers, on a busy machine. One runs for a third of the time. The floor is the undisturbed time on the cores that were there.

| Layout | Undisturbed | Before | Now | Over the floor: before, now |
|---|---|---|---|---|
| Three passes, in 400 MiB | 16.3, 15.9 | 31.3, 30.5 | 24.4, 22.4 | 1.7, 1.3 |
| An elevator, in 600 MiB | 8.1, 9.4 | 20.1, 16.5 | 14.5, 13.6 | 1.9, 1.4 |
| EXACT on eight workers, **simulated**, three seeds | 23.4, 26.7, 27.5 | 27.9, 39.0, 32.9 | 26.0, 28.4, 28.5 | 1.18, 0.98 |

I also let it act during the reading. That changed nothing in a 25th of the full job, simulated on 24 workers, where such a worker costs 0 to 2% anyway, so it was not kept. A CPU that is merely of a slower kind does not show in this measure.

## A slow reader

After the loss in the full job, each repair waited 150 s for one machine, whose chunks were then read again in 15 s. Now, if at most an eighth of the readers stay swamped for twice a read's time while a stripe is missing,
each worker with room reads one of their chunks, and becomes its keeper. This is only tested: the simulator's slow workers answer questions at full speed.

## A crash that the crowd showed

In two of eight runs among the 256, a worker died of a bad address. Holders were sorted with their silence as a key, which the network thread may end between two comparisons, so the sort could leave its list.
The simulator's clock stands still within a call, and cannot show that. A unit test that changes the silence at each look crashes the old code. That this was the cause is inferred: the crash left no stack, and those runs were not repeated.

## What is left

1. No fleet has run this. Real tiles' paces are far noisier than the simulator's.
2. A slow machine shows during the reading, but gets its full share of lone stripes and blocks, and is relieved only a minute into the search.
3. Second rounds come last, and a holder cannot report them before. They make most of the tail that is left, or so the traces suggest.
