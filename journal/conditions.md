# Conditions on pairs

## The problem

"The 20 most similar merchants that were active at the payment's time" could not be said. In a trial with 32,000 x 400,000
rows it took 28 million generated pairs for `--exclude`, and those grow with queries times rows.

The kernel knew only a callback for one pair, which suits a few exclusions a query. A window of 1% rules out thousands of rows
above each floor, and a condition that no row meets rules out all of them. A pair of the scan costs under a nanosecond.

## Ranks

A stripe sorts each compared base column once, in the type that the filters' rules give the comparison. A query finds its value
there by bisection. Each comparison is then `rank - first < count` on 32 bits, for text, decimals and times alike. NaN and
null sort last, and NOT is pushed down to the comparisons, so the kernel needs no logic of three values.

Not built: evaluating the pairs with Arrow, or with an interpreter for each type. The first gathers every column for every
candidate. `verify` does just that, so it checks the ranks by another road. The second would be a copy of the filters' types.

`score < x` is harder, since the kernel raises floors from estimates. A candidate whose upper bound is below x may raise one, and one
whose lower bound is above x is dropped. The rest are scored at once. A bound on the worse side is simply the query's first floor.

## What each step gained

320k x 4M x 64, k=20, exact, on 4 hardware threads of a busy Xeon, in CPU-seconds of single runs. The plain join took from 44 to 59 with
the machine's load, so each figure is also given as a multiple of the plain run beside it.

| Step | Half of the pairs | A window of 1% |
|---|---|---|
| Masks in the scans, and a test of each suspect of the staircase | 56, 1.28 | 381, 8.7 |
| A group meets its near cells before the staircase is judged | 75, 1.27 | 183, 3.1 |
| Suspects are tested column by column, and rows with copies are looked up in a bitmap | 71, 1.33 | 160, 3.0 |
| They are tested 16 at a time by gathers, and under 32 equal rows keep slots of their own | 62, 1.25 | 137, 2.7 |

- At 1% a home of 1,500 rows has 15 allowed ones, and gives no floor. The staircase then looked useless, and every group went to plain
  visits. Now a group that declines forgets its rows and keeps its floor. That repeats at most 32 cells.
- The third step was a wrong guess: it cut the tests from 22% of the profile to 15%, which the total hardly showed.
- 1% of these rows repeat. A shared slot cannot be masked, so its rows were tested one by one. For a window of 0.1% that was 44% of the profile.
  The last step's two changes were timed together. By the profile, the gathers cut the tests at 1% from 14% to 7%.

## Very few allowed rows

A query for which a sample of 2,048 rows shows under 1 in 512 tests ranks first, and scores what passes. At 0.1%, 32,000 queries took
46 CPU-seconds so, and 55 by the staircase. A condition that no row meets, though each half of it passes half the rows, takes 0.6 of
the time of `--no-prune`.

The window of 0.1% is still the worst case that was measured: 9 times the plain join, or about `--no-prune`. Cells cut by rank in place of
space would let it scan only its own rows, which should beat the plain join. But a stripe is built before it knows how narrow the
queries' windows are, and holding both layouts doubles its codes. That was not built.

The staircase's own multiplications are now half of the time at 1%. They are the price of a floor at the 2,000th row in place of the 20th.

## What conditions and groups cost

`python -m bench conditions` times `--where` and `--distinct-on` against the plain join of the same 320k x 4M rows.
These are multiples of its wall time at 64 dims, on 4 hardware threads of a busy Xeon with AVX-512. Seconds are the median and range of three runs.

| Option | Exact | `--approx` |
|---|---|---|
| The plain join | 12.8 s (10.5-13.6) | 3.1 s (3.1-3.4) |
| `--where`, keeping half of the pairs | 1.23: 15.8 s (13.2-16.6) | 1.71: 5.3 s (4.5-5.4) |
| A window of time that keeps 1% | 2.61: 33.5 s (30.2-35.9) | 2.75: 8.6 s (7.9-8.7) |
| The plain join of Zipf groups, of up to 4,000 near rows | 10.2 s (10.1-10.6) | 2.9 s (2.7-3.2) |
| `--distinct-on` those | 1.91: 19.5 s (17.8-19.8) | 2.79: 8.2 s (7.0-11.1) |

At 256 dims, single exact runs gave 1.41 for half of the pairs, 2.73 for the window and 1.67 for the groups.
In CPU time of single exact runs at 64 dims, `score < query.positive * 0.95` takes 3.9 times the plain join, a condition that no row meets 5.8, a window of
0.1% 9.2, and `--no-prune` 9.5. The fewer rows a query may have, the further away its k-th lies, and the fewer pairs can be skipped.
