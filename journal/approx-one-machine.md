# APPROX on one machine: where the time goes, and what it took to get a tenth back (overruled in part by [own lists](approx-copies.md))

A query now gets its true list, and not a rough one.

The sets are those of [approx-lists.md](approx-lists.md). Unless said otherwise, figures are CPU milliseconds from `perf` on 8
cores of a Zen 5 whose other cores were busy, the least of two or three runs. The same binary varied by up to a third from one
minute to the next, so only comparisons within a row mean much.

## The problem

The targets were 5x the quickest peer and 1.5x release 0.1.0. Once the second round and the grouping of queries were in, a join
ran at 0.83 to 1.01 times the release's speed. It takes about a second, and has no hot spot:

| `tallyway64`, with the build | ms | `words` | ms |
|---|---|---|---|
| The int8 multiply, 600 of it for the sample | 2,100 | The same, 270 for the sample | 1,700 |
| Assigning rows to lists, training and routing | 1,180 | | 350 |
| Entering lists, locks and candidates | 800 | | 440 |
| Rescoring | 410 | | 150 |
| Packing the base | 410 | | 100 |
| Copies, reading, writing and the system | 2,200 | | 640 |

Besides, about a fifth of the wall time ran on one or two cores: 42 ms in the dynamic loader (143 libraries), three copies of the
training sample, opening the first block, and writing the last.

## What was kept

| Change | Gain |
|---|---|
| The calibrating queries skip far lists (below) | All pairs: 9.7 to 7.8 billion on `tallyway64`, 1.51 to 1.14 on `tallyway256`, none on `words` |
| `prefetchw` of a query's state and waiting list as its tile starts | Locks: 320 to 170 on `tallyway64`, 170 to 75 on `words` |
| A long query meets all its lists' centres at once, so that a visit fetches only its code | Visits: 340 to 115 on `words` and `sentences`, for 50 to 110 elsewhere |
| Rows are placed on the lattice in float32, eight at a time between multiplies | Placing: 410 to 260 on `tallyway256`. It now waits for memory |
| At least eight blocks | Wall time of `words` about 5% less; the multiply costs 5% more |
| No copy of the training sample in order, and gathered pieces joined once, on all threads | Up to 50 ms of wall time |
| Queries pick their list among 128, since it only groups them | With an index, assigning them had cost as much as routing them |
| libstdc++ first among the libraries | About 6 ms of wall time |

The last four were read from timelines, and are too small to show in a race on a busy machine.

## What was dropped

| Idea | Result |
|---|---|
| Each thread takes 512 to 4,096 queries through all their lists | Locks and visits fell by a third on `words`, and the multiply rose as much. On `tallyway64`, lists fetched for one or two queries cost 570 against 140 |
| Tasks of 96 queries, with the next task's queries and codes fetched during the multiply | Visits 204 to 129 on `words`, and the multiply 1,719 to 1,790 |
| Rotating the base, so that the sample could be screened by a prefix | 7,870 to 9,540 in all on `tallyway64` |
| 1.6 times the lists, twice the training rows, six passes, or twice the choices | On `sentences`, pairs moved by -5% to +7%, which is what the seed does, and the time did not fall |
| Huge pages for all of malloc | 100 less on `tallyway64`, nothing on `words` |

On this virtual machine, memory that has been free for a few seconds goes back to the host, and clearing it again cost from 40
to 2,700 for the same join. That is why the harness warms memory before each run.

## The sample

Answering 1,024 queries exactly scored as many pairs as 60% of the probing on `tallyway64`, and 2.4 times the probing on
`tallyway256`. At 4M x 50M the two are about equal.

A smaller sample would have weakened the promise on recall. Rounds that follow the floors would need another sweep of the base
wherever it takes several passes, since rows must not depend on the layout. So the rule uses no floor. The average row of the lists
that hold 16 times k gives a squared distance, and a query meets every list whose excess is below that, and its nearest 64 at
least. If that is over a quarter of the lists, it meets every row. The held-out quarter always does.

Neighbours that the sample lost, of about 15,000 at k=20 and 225,000 at k=300 (500k rows, 1,000 lists, l2):

| Data | As kept | With 0.7 of the bound, and 32 lists at least |
|---|---|---|
| `tallyway64`, `tallyway256`, `words` (their own sizes, cosine) | 0 | 2, 0, 0 |
| Uniform in 2 and 4 dims | 0, 0 | 0, 0 |
| Uniform in 8 dims | 0, 49 | 6, 2,049 |
| Uniform in 16 dims | 5, 0 | 187, 1,571 |
| Clusters with heavy tails | 6, 2 | 35, 609 |
| Uneven norms | 0, 1 | 9, 18 |
| Queries from elsewhere; 30,000 tiny clusters | 0, 0 | 0, 0 |

The tighter bound would have saved another 7 to 24% of the pairs on `tallyway`, and hid up to 1.2% of the neighbours. The worst case
seen with the rule as kept is in its unit test: 1 of 500, for queries in a thin cloud whose rows descent misplaces.

## Many stripes

With 128 stripes in one process, a query's scoring took 1.4 to 1.7 times that with one. Each answer used to be spread over all the
block's queries before the merge, which cost queries times stripes; merging by query took that from 660 to about 420. The rest
follows from lists being dealt almost singly. A query's home stripe then holds little more than its first list, so its floor is low
and the other stripes return 43 candidates for it, against 0.1. Each is rescored, labelled and merged.

## What is left

The multiply runs near the core's peak, and on `sentences` it alone takes nearly a fifth of SymphonyQG's whole run. So 5x
that peer, and 1.5x the release on real embeddings, need fewer pairs and not less overhead. Spilling rows to a second list is the only
thing counted so far that gives a third ([approx-lists.md](approx-lists.md#spilling-rows-to-a-second-list)). Not tried: reading the base while
one stripe's lists are trained, which could fill about 50 ms of idle cores.
