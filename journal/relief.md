# One rule for further copies of stripes

## The problem

Two mechanisms gave a stripe more copies. One acted when its tiles waited long, and had a bound on the loads at once. The other acted when most workers were idle and its holders were not, and had none.
That one also reckoned with a load's predicted time: 0.02 s among 256 workers on four cores, where loads took 7 s. In [the full job](full-run.md) it copied all stripes of each holder that was merely
ending its queue, and from that very holder.

## The rule

Both signs now count as a stripe's wait, and `Placement::Relieve` alone acts on it.

| Change | Its own gain |
|---|---|
| One bound for both signs. A stripe must also stay behind for as long as recent reliefs took to load | Among those 256, with no fault, 17 stripes were copied where 50 and 197 had been. Each is one run of APPROX on 500k x 2M x 64, with 256 and 512 stripes |
| A busy holder gets the time that all its stripes would take to load, and is not the source | Only tested. Late first loads keep the short wait: with the long one, a slow machine held up 600 for 65 s |
| No ready stripe is relieved while another has no ready copy | Only tested |
| A fleet that has grown shares out the planned copies | Eight workers in a plan for two had loaded four copies in each of 13 passes. EXACT took 20.7 s against 23.5, in one pair of runs |

With all changes, the 256 still copy 12 to 20 stripes. About 30 to 60 more copies follow from the loads that the sample predicts, as they should.

## What could not go

The measured speeds of holders look like a third remedy for a slow one. Without their repair, one worker of 32 at a tenth of its speed cost 11% more than its share in the simulator, where the bound is 10%.

Health and hung calls now take 1,672 lines of `src/cluster`, against 1,706 at `17d5bdc`. That counts the crew, roster, peers, troubles, watches, guard of the store, suspect tasks, churn and timeouts, but not the 314 lines of the store's own deadline.
`timeouts.h` has 42 waits where it had 51. The last two to go only shared a length and a purpose with another.

## A crash that the crowd showed

In two of eight runs among the 256, a worker died of a bad address. Holders were sorted with their silence as a key, which the network thread may end between two comparisons, so the sort could leave its list.
The simulator's clock stands still within a call, and cannot show that. A unit test that changes the silence at each look crashes the old code. That this was the cause is inferred: the crash left no stack, and those runs were not repeated.
