# Deduplication

## The problem

SemDeDup's rule could be said as `-k 1 --min-score X --where "base.id < query.id" --keep-unmatched`. But that cannot name
positions, an order with nulls takes a clause for each column, and the two sides may be two versions of the table. The
reported recall was that of the best matches: 0.79, in a trial that found 97.5% of the drops.

## The order

A stripe sorts its rows once, by `--prefer` and id, and a query finds its own place by bisection. "Earlier" is then one test of
[ranks](conditions.md), however many columns there are. Several columns become one of bytes that sort alike.

Not built: a global rank for each row, which needs a sort across the fleet, and a generated `--where`, which takes 2n + 1
tests and has no place for NaN.

Sorting 2M such keys with `std::sort`, on one thread, took a join of 32 dims from 3.5 s to 5.5. Sorting a word at a time gives
4.4 for a column of floats. For texts with a common start of 35 bytes it gains under a tenth.

## Copies

The kernel gives equal rows of one cell one berth, but walks their chain until one is allowed, and a million copies fill
hundreds of cells. That is quadratic. So a stripe hides all of a large group but its lowest id, and gives that row the group's
earliest rank. When the row is admitted, a tree over the group names the lowest id that the query may have.

| Rival, judged on paper | Why not |
|---|---|
| Keep only the copies that no other beats in both id and order | Under "newest first" that is all of them. `--differ-on` breaks it too |
| Name the true row after the search | Groups with equal scores tie by that row's id |
| Collapse equal queries | Each has another rank |

A node of the tree has its lowest rank, and the lowest with another key, for each column of `--differ-on`. With one column the
descent never turns back. With several it may.

A million zero vectors were still five times as slow under `--approx` (20.0 s against 3.6), since each visited every cell to
learn that 0 is below the threshold. They now visit none, and take 3.1 s.

With little memory the copies spread over the passes, and each pass finds every copy again. In 18 passes `--approx` took 56 s
against 38, and shuffled five candidates a row.

## The speed

`python -m bench dedup --only phrases`: 2,048,000 x 384 at a cosine of 0.95, where 0.85% are dropped. Five hardware threads of a
fully loaded Xeon with AMX, median and range of three alternating runs.

| Way | Seconds | Share of the exact drops |
|---|---|---|
| Exact | 23.8 (22.6-23.9) | 1 |
| `--approx` | 13.7 (13.2-13.8) | 0.991 |
| SemDeDup, clusters of 1,000 rows | 15.2 (14.7-15.9) | 0.872 |
| Of 4,000 | 14.4 (13.5-14.5) | 0.858 |
| Of 16,000 | 35.4 (35.2-35.8) | 0.851 |
| Exact, with half of the rows copies of one | 13.8 (12.8-13.9), or 15.3 under `id DESC` | |
| `--approx`, likewise | 11.4 (11.1-11.5), or 13.8 | |

The peer trains for ten rounds on 40 rows a cluster, and multiplies only half of each cluster's pairs.

**Both targets are missed.** `--approx` takes 0.58 of the exact time, where a third was wanted. It is 1.05 to 2.6 times as quick
as SemDeDup, where four was wanted, but misses 0.9% of the drops and not 13 to 15%. An exact join prunes so well under this
threshold that nearly all of APPROX's time is a fixed cost for each row:

| Share of the CPU time | For |
|---|---|
| 24% | Finding each row's list: for the base, for the queries, and for those again once the sample has grown |
| 20% | Rotating the rows and the queries |
| 18% | Scanning about four lists |
| 14% | Ranking the lists, partly twice |
| 7% | Reading |
| 6% | The sample |

| Tried, in two runs or one | Result |
|---|---|
| 500, 1,000, 4,000 and 8,000 lists, in place of 1,947 | None was quicker |
| Rows descend the tree, and do not seek | 12 probes in place of 3.8, and no quicker |
| A first sample of 32,768, which spares the revision | 3 to 17% quicker, and 4 to 8% at a cosine of 0.9. Not kept: one task would need 200 MB for it, which small workers lack |

## What is left

- Both sides are the same rows, yet each is read, sorted into lists and rotated by itself. Sharing that would save about a
  third, but only where a row's two tasks meet on one worker.
- Half of the pairs that are scanned are of later rows. Cells in the order of rank would skip them, in an exact run too.
- The rule is calibrated on each row's best match, so it probes further than the drops need. The reported recall counts any match.
- Exact, with `--match-on` two large keys, 2M x 32 took 43 s against 4.5 with no key. A search within keys takes no staircase.
