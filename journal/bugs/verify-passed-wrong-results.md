# `verify` passed wrong results, and refused a right one

**Found by** independent tests of the checks and of `dedup`.

**How it showed.** `verify` passed a neighbour that `--base-where` rules out, or that does not exist, unless its query was
among the 200 sampled. Under `--approx` it passed an empty `-k all` result, and a `dedup` that dropped nothing. It refused a
right `dedup` by a decimal of 32 or 64 bits. Planting faults then showed that outside the sample it saw no wrong score or
carried value. Even within it, all bytes that are no text compared equal, as did `["a, b"]` and `["a", "b"]`.

**Cause.** Base ids were looked up only under rules on pairs. The recall was printed, and never judged. Arrow sorts narrow
decimals by their bytes. Carried values were compared by Arrow's text for them.

**Fix.** `tools/audit` rides on the one pass over the base. It keeps the base ids that the result names, and reports those
that no row has. For as many queries as fit in 64 MiB, with up to 4M pairs, it computes each score again, compares the
carried values, and looks each base row up among the queries that have no match as good as a copy. A recall is a fault if
Hoeffding's bound gives it a chance under one in a million, were the true one 0.03 below the asked one.

| Option | Why not |
|---|---|
| Always keep the keys of all base rows, as under rules on pairs | 36 GB for 1.5B rows, even for a few queries |
| Score every pair of the result again | It needs all queries in memory, or one pass over the base for each share of them |

A neighbour that is real and rightly scored, but not the best, is still seen only by brute force.

**Test.** `tests/e2e/checks/test_planted_faults.py` plants each kind of fault under each option, with no sample and with a
full one, and tries `--prefer` on every type that has an order.

**Cost.** On three cores of a busy machine, alternately:

| Result of `--approx` at k = 20 | Before | After |
|---|---|---|
| 100k x 300k x 128 | 0.43, 0.49, 0.54 s; 141 MB | 1.51, 1.35, 1.89 s; 250 MB |
| 1M x 20k x 16 | 2.07, 1.42, 2.05 s; 326 MB | 3.82, 4.27, 3.97 s; 387 MB |

About 2 core-seconds of that are fixed. The rest is one lookup for each row of the result, and 16 to 40 bytes for each base
id that it names.

**A second test** found two more wrong results that passed, and a slow check.

| How it showed | Cause | Fix |
|---|---|---|
| A `dedup --approx` that dropped nothing passed if 2% of the rows were near copies | Only four sampled queries had a neighbour, and the bound needs six | If their recall would be a fault for 200, the sample grows eightfold, at most twice. With under six, `verify` warns |
| A row that `--base-where` rules out passed if over 16 rows had its id | Such ids were skipped, to bound the cost | A confirmed pair leaves its id's list, and rows beyond 16 share one budget. `verify` warns if that runs out |
| With a carried list of 64 numbers, it took 12 times as long as 0.4.0 | Each number became a scalar, and then a text | Lists of over four numbers are hashed. That raised the format of findings to 3 |

A sample that has no neighbour at all does not grow, or every table without duplicates would pay for it. Nor does that of a
check in parts. `--nprobe` promises no recall, so none is a fault. The tests are in the same file.

Seconds for 20,000 queries of 64 dims at k = 10, alternately on two threads of a busy machine:

| Base | 0.4.0 | Before | After |
|---|---|---|---|
| 1,600 rows, 16 to an id, with that list | 0.82, 0.81, 0.86 | 10.38, 9.47, 10.26 | 0.53, 0.56, 0.44 |
| The same without it | 0.10, 0.09, 0.09 | 0.47, 0.34, 0.40 | 0.40, 0.36, 0.49 |
| 20,000 rows with two ids, which use up the budget | 0.12, 0.14, 0.14 | 0.41, 0.42, 0.40 | 3.28, 3.25, 3.62 |
