# The kernel's filter: what to multiply, and in which integers

All timings here come from 8 cores of a shared Zen 4 under heavy load. Its int8 peak moved between 180 and 400
Gop/s a core from one minute to the next, so `kernel_bench` measures the peak before and after each run, and the
share of the peak is the figure to trust. Where timing was too noisy to tell options apart, I counted work instead.

## The problem

Faiss reached 37 to 42 Gop/s a core here. No float32 kernel can be 8 times quicker than that, and the answer must
equal float64 brute force. So the work has to be done in int8, under a proven bound.

## The register tile

The tile is 6 queries x 64 rows. The disassembly of its loop is 4 loads, 6 broadcasts, 24 `vpdpbusd` and no spill.
With pruning off it ran at 82 to 90% of the peak at 256 dims, and 81 to 83% at 64 dims, from the first version on
(3bd096e, "Add the exact top-k kernel: an int8 filter over centred cells").

The design question was the row's bias (`-|b|^2 / 2` for a distance). Its integer size depends on each query's scale.

| Option | Cost for each accumulator | Verdict |
|---|---|---|
| Convert to float, add the bias, compare | 3 operations, beside 16 multiplies at 64 dims and 4 in a short prefix | Not built as the main test; it is the second test |
| One scale for all queries of a tile | None, but a near query loses its digits to a far one | Not built |
| Sort a cell's rows, and test a panel by its largest bias | 1 integer maximum | Chosen |

The float test ran for 90 to 340 of a query's 8,000 to 16,000 scanned panels in a full scan.

Panels are not padded: a cell's last panel is narrower, and the tile reads past it. Padding would have doubled the
codes of 17-row lists, and with them the memory bound that the planner must assume for all.

## Centring the query: only when it is close

My first plan was to round each query again around each cell's centre. Working through the prefix bound on the
reference workload's parameters showed the opposite of what I expected. A far query is longer after centring (1.26
against 1), so its tail bound is looser. I estimated that a 16-dim prefix would clear 13% of cells with centring and
70% without. So a query is rounded once, and again only if it is within half its length of the centre. Lowering that
to a third changed the float64 scores from 49 to 51 a query, and nothing else.

## Pruning

For each query and cell, one vector comparison predicts the shortest prefix that will rule out the cell's panels.
Panels that survive are scanned in full, for just the queries that they survived. I had planned a controller that
learns the prefix length; the stateless guess made it needless.

Work for one query, in thousands of panel-dimensions (a full scan is 4,500, 4,130 and 1,740):

| Setting | tallyway64 | tallyway256 | sentences |
|---|---|---|---|
| 3 deviations | 1,146 | 941 | 1,134 |
| and a 10% margin on the empty prefix | 1,160 | 893 | 1,135 |
| the same with 2.5 deviations | 1,219 | 1,046 | 1,264 |
| the same with 3.5 deviations | 1,254 | 908 | 1,138 |
| the same with cells of 700 rows, not 1,500 | 1,297 | 898 | 1,137 |
| 2.7 deviations, a 10% margin on every tail, two longer prefixes | 1,104 | 843 | 1,131 |
| and the floor raised at every offer (**kept**) | 1,083 | 806 | 1,017 |
| and cells of 2,500 rows | 1,158 | 812 | 972 |
| and panels sorted by tail length, not by radius | 1,118 | 752 | 1,011 |

The optimum is flat. Smaller cells were worse, against my guess. Sorting by tail gained on one set and lost on
another, so it was dropped. In time, all this tuning was within the noise on tallyway64 (214 to 223% of the peak
before, 221 to 225% after), and gave 257 to 262% against 278 to 282% on tallyway256. On word vectors a rotation was
at first judged useless; allowing it took them from 77% of the peak to 92 to 99%.

What is left on tallyway64: the screen 43%, full scans 23%, planning each visit 11%. A second, longer prefix for the
survivors could save part of the 23%; it was not built.

## AVX2

`vpmaddubsw` saturates on 8-bit rows, so rows get 7 bits.

| Option | Instructions for 32 products | Isotropic, Gop/s | Words | Commit |
|---|---|---|---|---|
| Widen after every multiply | 3 | 130 | 136 | 17c7f40, "Use 16-bit codes where k is a large share of the rows" |
| Sum in 16 bits for 64 dims (**kept**) | 2 | 158 | 186 (with the rotation) | b07ca47, "Sum AVX2 products in 16 bits, tune the screen, and test edges and memory" |

The second bounds the length of each 32 codes, so that Cauchy-Schwarz keeps the sum in 16 bits. The register-only peak
rose from 184 to 271, but the loop gained only a fifth; I had hoped for a half. The VNNI runs beside them were also
quicker in the second round (251 against 306), so some of even that gain may be noise. As a whole process with both
sides held to AVX2, isotropic noise took 14.3 s against Faiss's 36.3 s (one run; Faiss scaled from an eighth of the queries).

## Sixteen bits instead of a float32 fallback

The bound is `sqrt(2 x dims)` times the usual error, so long vectors leave many rows just below the floor: 6,900 a
query for k=1000 on 100,000 x 1,536 noise. The design called for a float32 second filter. It would read the same
bytes as the float64 score, and reading them is the cost. Wide codes reuse the whole tile at half its speed, with
an error some 30 times smaller.

| Case | 8 bits | 16 bits |
|---|---|---|
| 100,000 x 1,536, k=1000 | 22% of the peak | 34% |
| 4,000 x 384 sentences, k=100 | 20% | 19% |
| 15,000 x 1,536, k=100 | 33% | 31% |
| Outlier dims, 128 dims, k=1, small base; scoring in a whole job | 0.98 s | 0.62 s |

The two middle rows were 1.5 to 1.8 times quicker in seconds, but the peak had dropped during the 8-bit runs, so they
prove nothing. No formula foresaw the last row, so a small shard now tries 24 of its own rows as queries, and widens
if too many pairs survive.

## Does the test suite see a wrong bound?

Five faults were planted, one at a time, and all were caught: residuals at 80% (7 tests failed), tails at 70% (26), no
second search after a wrong guess (18), no allowance for drift (1), and AVX2 codes a third too long (3).

## The speed of the kernel alone

`kernel_bench` times building a shard and searching it, on vectors already in memory. It also measures the peak of
the same threads, which is the tile's multiply-add on registers alone. Gop/s counts 2 x dims for every pair, so
pruning can take it past the peak. The data sets are those of [bench/README.md](../bench/README.md).

```sh no-run
ninja -C build kernel_bench
build/bin/kernel_bench data/bench/tallyway256 --threads 8 --timed 8192 --no-prune
```

With `--by-region` the queries come in the order that a join gives them, which the staircase needs. The figures below
are for visits alone. Cosine, k=20, 8 cores of a busy, shared AMD EPYC (Zen 4) whose peak was 300 to 360 Gop/s a core. Each figure is a
median of three searches, recorded in commit `b3a1718`.

| Set | Options | Build, s | Gpair/s a core | Gop/s a core | Of the peak |
|---|---|---|---|---|---|
| `tallyway64` | | 0.55 | 5.1 | 652 | 221% |
| `tallyway64` | `--no-prune` | 0.41 | 2.0 | 262 | 83% |
| `tallyway256` | | 0.51 | 1.9 | 985 | 278% |
| `tallyway256` | `--no-prune` | 0.25 | 0.64 | 325 | 90% |
| `tallyway256` | `--no-prune --target avx2` | 0.29 | 0.29 | 147 | 59% of AVX2's |
| `isotropic` | | 0.15 | 1.1 | 292 | 83% |
| `words` | | 0.23 | 0.49 | 296 | 92% |
| `sentences` | | 0.39 | 0.53 | 407 | 127% |
| `tallyway64` | `--lists 4000 --probes 12 --block 65536` | 0.18 | 0.58 | 75 | 25% |

The slowest case is a k that is a large share of a small base of long vectors: k float64 scores a query then cost
more than the whole scan.
