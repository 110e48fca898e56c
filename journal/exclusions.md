# Vetting excluded rows (overruled in part by [crowded blocks](crowded-blocks.md))

A block with far more pairs than the mean is now done in sets.

## The problem

Excluding 100 seen items a query should cost at most 1.3 times the plain join. The staircase made the plain join about
three times cheaper, and the look-ups stayed as dear. Each one waits for the row's id, which lies anywhere in the stripe,
and then searches the query's sorted list.

## Options

320k x 4M x 64 on a busy Zen 4. The figures are CPU-seconds in vetting and ranking, from one profile each; the plain join
spends 0.4 there.

| Design | 100 random rows | The 100 nearest |
|---|---|---|
| Binary search, with the ids and the list fetched ahead | 3.2 | 19.5 |
| The same, behind a Bloom filter for each query | 1.9 | 13.5 |
| The Bloom filter, with the ids and the links to copies fetched ahead (kept) | 1.8 | 11.3 |

With nothing fetched ahead, the Bloom filter took whole joins from 45 and 43 CPU-seconds to 40 and 40 for random rows, and
from 76 and 66 to 71 and 56 for the nearest. On an idle Zen 3 the gain is within the noise of three runs: the nearest went
from 1.54 (1.47-1.64) times the plain join to 1.41 (1.37-1.66), and random rows from 1.02 to 1.00.

## What is left

- The nearest rows cannot meet the target: the plain join with k = 120 already takes about 1.5 times the CPU time.
- Pairs in no order are shuffled in a number of pieces that grows with the square of pairs over memory. 30M pairs under
  `--memory 200M` made 349 x 349 pieces, and had not finished after 50 s on a busy machine.
- The plan counts on the mean number of pairs a query. With 20M pairs on 200 of 100,000 queries, a join passed `--memory 200M`.

## Skew

The layout rests on the mean pairs of a query and the mean length of an id, so a few large ones passed `--memory`. Cutting blocks by
their bytes would need the pairs routed before the queries are dealt, and cannot help one query or one id. So the plan shares out the memory
that its layout leaves (`Bounds`), and a gather or a tile that passes its share fails the job before it copies more. A fixed bound was
rejected, because it would refuse jobs that a large machine runs well. The mean itself is no longer capped at 256 kB a query, so 24 queries with
500,000 pairs each now run within 250 MiB, in blocks of a few.

## What each option costs

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

Each figure is a multiple of the plain exact join of the same rows, at commit `2250c7d` on 8 cores, with 64 dims:
`python -m bench options --sizes small medium large --cores 8`. The Zen 5 was busy, so its columns are CPU time. Python's
figures start from Arrow tables in memory, and end with the result in memory.

| Option | 320k x 4M, Zen 3, wall time | 50k x 1M, Zen 5 | 1k x 10k, Zen 5 |
|---|---|---|---|
| The plain join | 15.0 s (14.3-15.2) | 4.1 CPU-seconds | 0.11 CPU-seconds |
| `--exclude`, 100 random rows a query, written query by query | 1.00 (0.99-1.02) | 1.14 | 1.22 |
| The same pairs in no order | 1.15 (1.13-1.27) | 1.45 | 1.28 |
| `--exclude`, each query's 100 nearest rows | 1.41 (1.37-1.66) | 1.94 | 1.29 |
| `--differ-on`, 100 values | 1.05 (1.04-1.07) | 1.05 | 1.02 |
| `--match-on`, 100 equal groups | 0.16 (0.16-0.16) | 0.31 | 1.12 |
| `--base-where`, keeping half | | 0.80 | 0.97 |
| `--min-score 0.8` | | 0.64 | 1.05 |
| Two carried columns from each table | | 1.31 | 1.13 |
| `--memory 512M` | | 2.22 | 0.99 |
| Python | 1.03 (1.02-1.06) | 0.87 | 0.90 |
| Python, excluding the random rows | 1.20 (1.10-1.22) | 1.47 | 1.17 |
| Python, matching on 100 groups | 0.22 (0.22-0.24) | 0.43 | 1.26 |

- Excluding a query's 100 nearest rows means finding its 120 nearest, and looking each one up.
- `--match-on` gains far less than its 100 groups suggest. The plain join already skips most pairs, and reading the rows
  and writing the result take as long as before. On Zen 5, 320k x 4M takes 7.5 CPU-seconds (7.5-8.4) with it and 34 (33-40)
  without, and version 0.1.0 takes 117 (106-117) without.

A filter that keeps 1% of 2M rows, against the join of those rows alone, which takes 0.35 s for 50k queries. Zen 3, the same
commit and cores, `python -m bench.inputs filter --base-rows 2000000`:

| The rows that pass are | Wall time |
|---|---|
| One Hive partition | 0.99 (0.96-1.16) |
| One Delta partition | 1.07 (1.05-1.12) |
| Adjacent, in a sorted file | 1.10 (1.00-1.23) |
| Scattered over all row groups | 1.95 (1.78-2.13) |
