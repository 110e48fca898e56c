# APPROX: spilling on clusters, and a check of every cell

## Where spilling pays

[Shadows](approx-shadows.md) let a join spill with a query for eight rows. A cluster ships, codes and holds both copies of a row, and rows must not depend on the fleet. These are seconds for text embeddings on 8 cores of a busy Xeon, one run each.

| Join | Fleet | `17d5bdc` | One list | Spilled |
|---|---|---|---|---|
| 350k x 2M | One process with room, in core-seconds | 65 | 61 | 48 |
| | 4 workers of 3 GiB | 24.6 | 17.4 | 18.5 |
| | 8 of 1.7 GiB | 19.4 | 14.7 | 20.0, in two passes |
| | 2 of 7 GiB | 14.3 | 9.4 | 11.0 |
| | 1 of 4 GiB | 19.0 | 14.8 | 20.2, in four passes against two |
| 400k x 1.6M | One process with room, in core-seconds | | 56 | 40 |
| | 4 of 3 GiB | | 12.4 | 12.8 |
| | 8 of 1.4 GiB | | 14.2 | 15.1 |

So spilling again needs a query for four rows, where a cluster about breaks even. That gives up most of the first row's gain. "Spill by the centroids' shadows, and for fewer queries" has the eighth, and
"Spill only with a query for four rows, on any base" removes it. The cause would go only if a spare held codes alone, and asked its original's holder for the values.

## Recall

Thousandths of the mean and of the worst tenth, for 2,000 queries by brute force, at commit `2475b0b3`. Nothing was tuned on these joins, though `phrases` shares its model and some of its texts with the embeddings that were. *Uneven* is 1M of its base rows with log-normal lengths.

| Join | k | Metric | Asked | `17d5bdc` | Then |
|---|---|---|---|---|---|
| `phrases` | 20 | l2 | 800 | 837, 535 | 837, 535 |
| | 10 | dot | 900 | 917, 662 | 917, 662 |
| | 1 | cosine | 950 | 976, 760 | 984, 835 |
| | 20 | cosine | 950 | 960, 822 | 970, 828 |
| | 100 | l2 | 950 | 954, 852 | 958, **824** |
| | 20 | l2 | 970 | 984, 877 | 984, 892 |
| | 5 | cosine | 990 | 997, 966 | 994, **939** |
| `phrases-self` | 20 | dot | 850 | 865, 592 | 901, 632 |
| | 10 | cosine | 900 | 908, 623 | 942, 704 |
| | 2 | cosine | 950 | 977, 770 | 977, 770 |
| | 20 | cosine | 950 | 954, 798 | 969, 834 |
| `phrases-many` | 20 | cosine | 950 | 949, 814 | 951, 812 |
| | 5 | l2 | 980 | 981, 814 | 981, 814 |
| Uneven | 20 | dot | 950 | 958, 828 | 961, 826 |
| | 10 | l2 | 950 | 955, 780 | 972, 827 |
| | 1 | dot | 980 | 994, 945 | 997, 970 |
| | 3 | l2 | 990 | 990, 903 | 992, 915 |
| All `words` with themselves | 20 | cosine | 950 | 957, 804 | 957, 802 |
| | 10 | dot | 950 | 958, 754 | 971, 819 |
| | 10 | l2 | 950 | 960, 780 | 975, 840 |
| | 100 | cosine | 980 | 982, 920 | 982, 920 |
| All `sentences` likewise | 100 | dot | 900 | 906, 754 | 912, **726** |
| | 20 | cosine | 950 | 957, 809 | 966, 811 |
| | 3 | l2 | 990 | 992, 920 | 994, 945 |
| Fashion-MNIST likewise | 10 | l2 | 950 | 953, 746 | 953, 744 |

Every mean reaches what was asked. Three worst tenths are 0.03 lower: a spilled job aims at one tenth for each recall, and at k=100 a single list gives more than that.

## Against `17d5bdc`

Seconds on 8 cores at commit `2125714e`, three runs in turn. The Zen 3 has only AVX2, and ran four cells at a time on separate cores. The Xeon was busy, and joined other embeddings of the same kind, in splits that nothing was tuned on. **Only the self-join meets its target.**

| Job | Target | Zen 3: `17d5bdc` | Now | Gain | Xeon: `17d5bdc` | Now | Gain; in CPU time |
|---|---|---|---|---|---|---|---|
| 350k x 2M | 1.9x | 12.3 (11.1-14.7) | 12.1 (11.4-14.1) | 1.02x | 8.7 (7.6-9.4) | 7.1 (6.5-7.4) | 1.23x; 1.15x |
| 1M with itself | 2.5x | 58.3 (50.6-59.3) | 14.1 (14.1-15.0) | 4.1x | 27.3 (24.6-27.8) | 10.4 (9.4-14.0) | 2.6x; 2.9x |
| 2M x 50k | 1.7x | 22.7 (21.0-28.1) | 14.3 (14.0-16.9) | 1.59x | 13.2 (12.7-15.2) | 10.7 (8.9-11.3) | 1.23x; 1.5x |
| Scoring `dense256` | 1.7x | 11.4 (10.8-11.4) | 8.6 (8.3-8.8) | 1.32x | | | |

The first job's profile is flat on VNNI: counting signs 24%, the loop around it 8%, multiplying 6%, the sample 6%, assigning rows 7%, and distances to centroids 5%.

The other cells were to keep 0.95x. Of 62 on the Zen 3, **13 did not**, though one program's runs there differ by a tenth or more. The 30 cells of `grid` have a geometric mean of 1.01x. Small cells ran six times.

| Cells | Gain |
|---|---|
| All five of `grid` with 16 dims. That is no noise, and its cause was not found | 0.87 to 0.94x |
| `sorted-d50-k100-cosine-even`; `outliers-d768-k100-dot-even` | 0.88x; 0.91x |
| APPROX on `tallyway64`; with its index; at a sixteenth of its size | 0.948x; 0.93x; 0.92x |
| EXACT on `sentences`; on `isotropic`; APPROX there | 0.93x; 0.94x; 0.94x |

Not timed at this commit: the suites `many`, `scaling`, `passes`, `options` and `batches`, the set `patches`, the refresh, and `dense256` on scratch. At `2475b0b3`, the sets of `many` had 1.0 to 1.2x, and `dense256` on scratch took 37 (32-41) against 34 (30-45).

## Earlier on Zen 5

The lead over the best peer on 8 cores, at commit `29650ed` for EXACT and `0e2fc53` for APPROX. [The manual](../docs/performance.md#one-machine) has today's, on the Zen 3.

| | `isotropic` | `words` | `sentences` | `tallyway256` | `tallyway64` |
|---|---|---|---|---|---|
| EXACT | 6.6x | 6.4x | 7.1x | 19x | 55x |
| APPROX | 4.9x | 5.7x | 4.4x | 3.8x | 4.6x |
| With an index | 4.4x | 3.7x | 1.8x | 3.1x | 4.5x |

## Each change's own gain

Core-seconds in single profiles on that Xeon.

| Change | What was timed | Before | After |
|---|---|---|---|
| Two bits travel as one and whether they are alike, so a step of picks needs 69 gates in place of 83 | Counting on AVX2, 600k x 50k, in a run that was 3% slower elsewhere | 8.75 | 7.87 |
| Hits sort by 32 bits | Sorting there | 1.37 | 0.51 |
| Rows that nothing can rule out skip the ranker's checks | Admitting, 200k x 4k x 16 at k=100 | 0.23 | 0.11 |
| Columns of eight bytes are taken without prefetching | Taking there | 0.26 | 0.15 |

The last two took that cell from 0.93x of `17d5bdc` to 1.00x there. The Zen 3 still shows 0.94x.

| Failed try | Result |
|---|---|
| Each centroid meets 16 near queries at once for their distances, to stay in the first-level cache | 3.9 against 3.0 on 350k x 2M |
| Float64 scores in the order of the queries' first lists | Within the noise on 600k x 50k |
