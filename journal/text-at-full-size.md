# APPROX on text, and at the full size

Figures are for k=20, cosine and a recall of 0.95, on five virtual cores of a Xeon with AMX, under a load of 30 on 32. *Text* is [`generate --text-like`](text-like-data.md), 500k x 6M x 256.
Nothing here ran on a fleet.

## The problem

[Zones](approx-zones.md) and [a cheaper sieve](approx-entering-lists.md) gained 1.1 to 1.2x, where the targets are 1.25x and 1.5x. And no one had counted what the full job on text asks of the data path.

## Where the time goes

Shares of all samples, one **measured** profile each. The workers have one thread, an elevator and 24 stripes.

| Part | `phrases`, one process | Text, one process | Text, four workers |
|---|---|---|---|
| Core-seconds | 38 | 83 | 130 |
| Counting signs | 22% | 22% | 13% |
| Listing and multiplying suspects | 11% | 17% | 12% |
| Entering lists, with their distances | 11% | 8% | 4% |
| Offers and float64 scores | 9% | 10% | 8% |
| Assigning rows and routing queries | 15% | 15% | 9% |
| Preparing rows and queries | 5% | 5% | 7% |
| The sample | 4% | 3% | 2% |
| The system, copies, checksums and all else | 23% | 20% | 45% |

| Stage, on text | Work | Limit on a whole core, ns | Measured, ns |
|---|---|---|---|
| Counting a block | 155 vector operations, two a cycle | 27 | 65 to 70 |
| 32 rows against 32 centroids | 16 of AMX's multiplies | 90, and 125 to 210 in a bare loop | About 500 |

Each virtual core is one thread of two, so the count is within about 1.3x of what its half can give. **No part is both large and far from its limit.** What is left is to meet fewer pairs, or to meet them with better floors.

## No better ranking

**Counts** in NumPy, for 3,000 queries on 3M text rows in 3,000 lists, at a recall of 0.955. Today's ranking needs 88,200 pairs in 81 lists.

| Option | Thousand pairs (probes) |
|---|---|
| Move the query toward its nearest 4 to 64 centroids, or away | 87.5 at best |
| Rank by the mean of its true neighbours, as a bound on all such feedback | 78.2 (70) |
| Weigh the axes by the lists' spread along them | 86.7 |
| Scale the priority by the final floor | 86.7 |
| Far lists meet only their inner rows | 90.9 and more. Far neighbours are mostly *outer* rows |
| Only their outer rows, or those near a border | 86.1 (94) |
| A second list for the quarter of the rows nearest a border; for half; for all | 82.0 (60); 73.1 (44); 61.9 (27) |

I had hoped that a few rows would give most of spilling's gain. They give less than their share.

## Margins that chance had set

Twelve rules, each from 768 queries, were judged on 10,000 to 12,000. Shares are of the base.

| Rule | `phrases`: share, recall (lowest), worst tenth | Text |
|---|---|---|
| As it was | 7.95%, 0.9575 (0.953), 0.778 | 3.70%, 0.9628 (0.960), 0.815 |
| One limit, and no guard for any group | 5.91%, 0.9531 (0.948), 0.768 | 2.67%, 0.9529 (0.949), 0.786 |
| No guard for the most doubtful | 6.70%, 0.9547 (0.949), 0.771 | 3.28%, 0.9617 (0.959), 0.810 |
| They get a margin only for what they miss beyond the usual | 7.45%, 0.9566 (0.951), 0.777 | 3.35%, 0.9619 (0.959), 0.812 |
| **And hot queries stand apart at 4 standard errors, not 2.5** | 7.31%, 0.9560 (0.951), 0.775 | 3.31%, 0.9615 (0.959), 0.810 |
| At 5; or with a third of their margin | 7.03%; 6.85%, but rules of 0.949 and 0.948 | The same |

The 30 most doubtful queries of ordinary data fall 0.01 to 0.07 short, and three standard errors took them to nearly their furthest match. The change saves 8% and 11% of the pairs, for 0.0015 of the recall.
One limit for all would have saved about 4% for that much. **The full job gains nothing:** with 6,000 queries of five matches each, every variant was within 3%, and the recall was 0.955 to 0.956.

## What a query of the full job visits

I trained its 127,808 lists, and routed 10,000 queries. [Earlier counts](approx-zones.md#seeking) suggest about 190 probes. Regions are equal runs of lists.

| Probes | Of 600 regions | Of 1,800 | Of 3,000 | Of 6,000 |
|---|---|---|---|---|
| 78 | 22 | 30 | 34 | 42 |
| 191 | 40 | 56 | 67 | 85 |

So a query goes to about 50 holders and 70 stripes. A worker would ship about 9 GB of queries, beside 2.2 GB of the base (**projected**). Routing takes 70 to 90 µs, and seeking a row's list 4.

| Change | Its own effect |
|---|---|
| Routers share the seeker's packed centroids | 98 MB less for each router. That pays for the larger inbox |
| An elevator that is predicted to be quicker is taken, in however many waves | The job had its elevator at the 370 probes that the glance expects. At 700 it lost it on some sizes of memory, to a layout that was priced a fifth slower |
| The inbox follows the expected visits | It had room for 20 visits a query, or 4 GB. Twice that can now travel while the base is read. Not timed |
| **A block sends its floors again** once an eighth, a quarter and half of its visitors are answered | On the four workers, 44 rows come back for a query in place of 52. Multiplying and scoring take a tenth less, beside the count |

A home has a smaller share of the neighbours among 3,600 stripes than among 24, so higher floors should gain more there. Clustered data returns too few rows to merge, and sends none.

## Against 0.3.0

`5f79d8c` and `ba679d99` ran in turn, three times each, on an EPYC that ran only these joins, seven at a time. [The manual](races-for-0.4.md#earlier-figures-which-the-slice-did-not-repeat) has the large ones, whose targets of 1.25x and 1.5x are **missed**.
Only one is met: text in one process takes 1.58x less than the old program with `--lists 430`, 342 core-seconds against 542 (495 to 550), at a recall of 0.958 against 0.963.
The real sets' figures pool two seeds. The recalls are from the same commits on the Xeon, since my check failed on the other machine, so `patches` and the sets below have none.
The slice's recall fell by 0.008 and its pairs by 9%, so a few percent of its gain come from that. The other recalls did not fall by over 0.001.

| Core-seconds on four threads | APPROX: old | New | EXACT: old | New |
|---|---|---|---|---|
| `isotropic`, which runs exactly | 75, 68, 67 | 72, 73, 66 | 63, 62, 62 | 68, 60, 57 |
| `words` | 14.0, 13.8, 16.2 | 13.0, 14.1, 11.6 | 51, 55, 47 | 44, 43, 47 |
| `sentences` | 8.1, 7.8, 7.4 | 6.1, 6.8, 6.7 | 52, 56, 51 | 52, 54, 52 |
| `tallyway256` | 11.1, 10.9, 9.3 | 11.6, 11.3, 9.5 | 46, 37, 37 | 41, 38, 37 |
| `tallyway64` | 23.8, 22.9, 22.9 | 24.9, 25.7, 22.5 | 122, 118, 111 | 118, 109, 102 |

Two medians are over 5% slower. That of `isotropic` lies within the old range. **That of `tallyway64` was real:** below 128 dims lists are weighed in 16 bits, so seeking cost about 0.8 s more than a descent, and saved 0.4 s of pairs.
Such rows now descend unless there are 16M of them, a size that was not timed. Side by side on the Xeon, 320k x 4M x 64 took 12.4, 10.7 and 10.7 core-seconds against the old 11.0, 9.7 and 9.6. It now takes 10.5, 9.5 and 10.1 against 10.4, 9.5 and 10.1.

## Growth

With a query for each 12 rows of text, a query takes 180 core-µs among 1.2M rows and 342 among 12M (**measured**). For 120M, [counts](approx-zones.md#where-the-pairs-go) give 3.1 times the pairs and 1.9 times the probes.
Assigning and routing should take 2.5 times as long, between their times for 3,273 lists and for 127,808. I assume that suspects grow as the root of the pairs, and all else by a tenth or a fifth.
With the shares of the profile above, that **projects** 1.9 times the cost, or about 660 µs. It leaves out the shipping, which 120M rows would need.

## What failed

| Try | Result |
|---|---|
| Open no more queries than the inboxes take (`da1a2a00`) | I had misread the offers: declined tiles all wait for the elevator at once, and cost [a few percent](inboxes.md#measured). A further wave costs more, so the limit went again |
| Gather the next points and fetch the next centroids while AMX's last sums are used | 1 to 3% of the assigning |
| Sixteen of AMX's tiles at a time | No gain beyond the noise, in a bare loop with gaps |
| Huge pages for all allocations | None on `phrases` here |

## What is left, in order

1. **Send sketches to far stripes,** as an exact join does. Queries are four fifths of the full job's traffic on text. Caps would have to rest on the sketch.
2. **Spill large bases.** It takes 1.4x fewer pairs and a third of the probes, so on text it would ship less in all, though each row goes twice.
3. The glance expects 370 probes for that job, and a waiting query takes 13 bytes for each. So only 178,000 of a worker's 200,000 are open at once, and a small second wave follows.
