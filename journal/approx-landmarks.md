# APPROX: routing among many lists (overruled by [zones](approx-zones.md))

Circles of zones have replaced landmarks.

Figures are from `route_bench` on a busy Xeon with AVX-512 VNNI, where times vary by a fifth. They are core-microseconds a query, of single runs unless
several are given. *Found* is the share of a query's lists that are truly its nearest; weighing all finds 0.9995 or more.

## The problem

Every query was compared with every centroid. The full job has 53,027 of 256 dims. Its calibration routes the sample several times over, on one core, while the fleet waits.

## The design

Lists with adjacent numbers are mostly neighbours, and the panel holds them in groups of 32. A *landmark* is the mean of a group, or of a piece of one that spans a wide gap.
A query ranks the landmarks, and weighs the groups in their order, in circles that grow by a third. A circle ranks only the lists that beat nearly all of its outer half.
So no breadth is tuned: clusters end the search early, and flat data goes on to every group.

A cheaper list that turns up later is ranked after those already given out. The ranking is then one sequence, however far it is read, and depends on the query alone.
The calibration sees an overlooked list as a late one, and makes up for it with no change of its own. Queries come sorted, so a batch of 40 shares each group's reading.
How many groups it weighs ahead follows the batch before, which changes only the speed.

| Data | Lists | Probes | All lists | Landmarks | Found |
|---|---|---|---|---|---|
| Generated, 256 dims, three runs in turn | 53,027 | 32 | 145, 147, 177 | 16, 23, 24 | 0.9988 |
| | 12,000 | 15 | 36 | 10 | 0.998 |
| | 4,200 | 17 | 13 | 9 | 0.998 |
| Generated, 64 dims | 9,650 | 27 | 11 | 8 | 0.993 |
| | 4,200 | 28 | 5 | 6 | 0.995 |
| Text embeddings, cut to 256 dims | 53,027 | 285 | 214 | 169 | 0.992 |
| | 12,000 | 187 | 48 | 68 | 0.998 |

So landmarks need 8,192 lists, and 200 for each of a row's rivals. A join of 100,000 x 2M generated rows in 30,000 lists scored 0.3% more pairs, in half the time.
Calibrating on 8,192 queries among 53,027 lists now takes 0.9 s on four threads.

At two multiplies a cycle, a centroid takes 4 cycles. The 2,040 landmarks and the first circle's 1,024 lists then come to about 5 µs. The rest is wider circles, since a query
must see past its whole topic, and sorting.

## What failed

| Try | Result |
|---|---|
| A fringe of a quarter, with many exceptions, for the embeddings | 83 µs and 0.94 found, or 66 and 0.90. A probe costs far more than that saves |
| Twice the landmarks, with the first of those | 99 µs and 0.95. Adjacent lists are poor groups without clusters; groups made by k-means were not tried |
| A first circle of 16 groups | No quicker, and 0.9965 found |
| A fringe of a third | 16 µs in one run, which is within the noise |
| Batches of 64 or 128 queries; weighing ahead for half of them, or nine tenths | Within 5%, or slower |

Products stay in 16 bits. Eight would halve the multiplying, but cannot tell apart the centroids of a tight cluster unless the query is rounded anew for each group, which on
paper leaves 1.4x. Without groups they would need 2 cycles a centroid, or about 40 µs.

## The held-out queries

Each meets every row, which by the planner's model is 8 s of the full job for 2,048 of them. About 1,024 are now held out, and the others calibrate. That was not timed.
