# The races for 0.4.0

The release had to be timed against 0.3.0 (`5f79d8c`), the first version (`271e27d`) and the peers, also on 768 dims. No set of `make bench` was to be over 5% slower than in 0.3.0.

Each series had a fresh virtual machine with 32 Zen 3 cores, only AVX2, and nothing else running. To save time, two to four jobs ran at once, each on its own cores.
That made the ranges wider than the 5% that we were looking for. A figure is a median with its range. A recall is of 2,000 queries, and is followed by that of their worst tenth.

## The peers

`sentences768` has the sentences of `sentences`, embedded by all-mpnet-base-v2. We had its weights but no ONNX graph, so `bench/data/mpnet.py` runs it in NumPy. That was not compared with PyTorch.

Our guess was that Faiss's RaBitQ fast-scan would be the peer to beat on long vectors, so we added it. It came third. These are the estimated core-seconds from tuning at a recall of 0.95, and the race's seconds on 8 cores, at `ebe11411`.

| Engine | Build | Search | With the build | From an index | Recall |
|---|---|---|---|---|---|
| nearjoin | | | 2.94 (2.87-3.07) | 2.29 (2.10-2.35) | 0.953, 0.80; 0.956, 0.81 |
| 0.3.0 | | | 3.18 (3.07-3.36) | 2.46 (2.22-2.49) | 0.955, 0.80; 0.959, 0.82 |
| Faiss `big_batch_search` | 15 | 37 | 7.94 (7.84-8.29) | | 0.952, 0.75 |
| Faiss 4-bit fast-scan | 27; 36 | 33; 24 | 8.16 (8.16-8.29) | 4.54 (3.63-4.90) | 0.954, 0.76; 0.951, 0.74 |
| Faiss RaBitQ fast-scan | 19 | 43 | 8.97 (7.53-9.04) | | 0.953, 0.76 |
| ScaNN, 4-bit codes | 141 | 30 | | 5.98 (5.65-6.61) | 0.952, 0.75 |
| SymphonyQG | 209 | 4 | | **1.49 (1.44-1.80)** | 0.952, 0.75 |

So a stored graph beats us on sentences, at 384 dims too. The other sets, in seconds:

| Set | Mode | nearjoin | 0.3.0 | Quickest peer | Its recall |
|---|---|---|---|---|---|
| `words` | Exact | 4.91 (4.75-4.95) | 5.02 (4.85-5.06) | 16.3 (15.8-18.1) | |
| `sentences` | | 4.82 (4.73-4.83) | 5.04 (4.87-5.11) | 19.9 (19.7-19.9) | |
| `sentences768` | | 12.9 (12.9-13.0) | 13.2 (12.9-14.0) | 46.0 (41.8-47.3) | |
| `isotropic` | | 7.08 (6.97-7.19) | 6.94 (6.83-7.59) | 29.0 (21.5-30.1) | |
| `tallyway256` | | 4.97 (4.81-5.05) | 4.61 (4.54-4.75) | 67.6 (66.1-68.9) | |
| `tallyway64` | | 12.9 (12.7-13.0) | 12.8 (12.8-13.0) | 361 (356-379) | |
| `words` | Build | 2.16 (2.09-2.24) | 1.90 (1.83-2.10) | 6.99 (6.81-7.07), fast-scan | 0.952, 0.74 |
| `sentences` | | 1.14 (1.08-1.21) | 1.22 (1.14-1.41) | 5.48 (4.85-6.17), fast-scan | 0.953, 0.78 |
| `phrases` | | 10.2 (9.81-11.7) | 12.1 (11.0-12.3) | 61.6 (56.8-63.5), fast-scan | 0.951, 0.76 |
| `isotropic` | | 8.28 (8.00-9.13) | 8.15 (8.08-8.35) | 15.2 (15.1-16.7), fast-scan | 0.961, 0.88 |
| `tallyway256` | | 1.48 (1.47-1.63) | 1.41 (1.38-1.50) | 3.82 (3.58-4.08), `big_batch_search` | 0.947, 0.63 |
| `tallyway64` | | 3.12 (2.93-3.16) | 2.91 (2.82-3.10) | 10.1 (10.0-10.6), `big_batch_search` | 0.961, 0.72 |
| `words` | Index | 1.56 (1.51-1.77) | 1.71 (1.58-1.71) | 2.86 (2.73-3.40), SymphonyQG | 0.949, 0.65 |
| `sentences` | | 1.76 (1.42-1.79) | 1.54 (1.46-1.63) | 1.27 (1.24-1.43), SymphonyQG | 0.952, 0.72 |
| `isotropic` | | 7.84 (7.69-7.93) | 7.81 (7.50-8.97) | 13.0 (12.5-14.5), fast-scan | 0.961, 0.88 |
| `tallyway256` | | 1.21 (1.20-1.40) | 1.27 (1.23-1.34) | 3.39 (3.20-3.57), `big_batch_search` | 0.947, 0.63 |
| `tallyway64` | | 2.48 (2.35-2.59) | 2.72 (2.40-2.77) | 7.86 (7.85-8.38), `big_batch_search` | 0.953, 0.74 |

The exact joins' speed-ups over a bare float32 multiply were 2.5, 3.2, 2.3, 2.1, 11 and 20x. `phrases-self` and `phrases-many` were not raced again.

## The versions

`python -m bench versions`, in seconds. The first two columns are seven runs at `2aa34055`, and the others three at `55050a31`.

| Case | Earlier | 0.3.0 | Later | 0.3.0 | `271e27d` | Recalls of those three |
|---|---|---|---|---|---|---|
| `tallyway64-exact` | 15.1 (14.3-16.3) | 15.7 (14.5-16.7) | 15.2 (14.8-15.8) | 15.5 (14.4-17.1) | 41.4 (39.0-49.4) | |
| `tallyway256-exact` | **6.37 (5.92-6.63)** | 5.88 (5.39-6.21) | 5.49 (5.48-6.87) | 5.74 (5.51-5.99) | 10.4 (9.98-10.8) | |
| `isotropic-exact` | | | 7.10 (7.09-8.89) | 7.09 (7.02-7.52) | 8.68 (8.59-10.5) | |
| `words-exact` | 5.40 (5.22-6.37) | 5.53 (5.48-6.70) | 6.78 (6.35-6.83) | 6.82 (6.82-7.41) | 9.52 (8.86-9.71) | |
| `sentences-exact` | 5.69 (4.76-6.38) | 5.75 (4.87-6.07) | **6.14 (5.88-6.16)** | 5.59 (5.53-5.84) | 6.95 (6.88-7.46) | |
| `small-exact` | **0.44 (0.41-0.49)** | 0.41 (0.38-0.45) | 0.47 (0.41-0.53) | 0.45 (0.44-0.46) | 0.55 (0.44-0.57) | |
| `tallyway64-approx` | 3.30 (3.09-3.71) | 3.23 (2.95-3.31) | 3.37 (3.27-3.38) | 3.55 (3.21-3.56) | 4.39 (4.09-4.86) | 0.964, 0.82; 0.964, 0.82; 0.958, 0.79 |
| `tallyway256-approx` | **1.75 (1.64-1.81)** | 1.61 (1.49-1.74) | **1.72 (1.56-1.80)** | 1.63 (1.59-1.73) | 1.93 (1.85-2.00) | 0.966, 0.79; 0.969, 0.80; 0.957, 0.78 |
| `isotropic-approx` | | | 7.52 (7.51-8.49) | 7.75 (7.38-8.37) | 9.98 (8.93-10.6) | All exact |
| `words-approx` | 1.83 (1.70-1.97) | 1.81 (1.70-1.99) | 2.09 (2.06-2.12) | 2.05 (2.04-2.15) | 2.93 (2.76-2.98) | 0.959, 0.81; 0.958, 0.81; 0.954, 0.77 |
| `sentences-approx` | 1.27 (1.22-1.33) | 1.34 (1.26-1.40) | 1.37 (1.34-1.48) | 1.35 (1.32-1.48) | 2.75 (2.60-2.81) | 0.954, 0.81; 0.955, 0.81; 0.951, 0.80 |
| `small-approx` | **0.47 (0.38-0.51)** | 0.44 (0.39-0.50) | 0.47 (0.46-0.48) | 0.47 (0.45-0.48) | 0.46 (0.44-0.47) | 0.962, 0.84; 0.963, 0.84; 0.957, 0.81 |
| `night-approx` | 4.71 (3.99-5.43) | 4.82 (4.07-5.04) | 4.65 (4.13-6.35) | 4.60 (4.28-4.82) | 13.3 (12.2-14.5) | 0.961, 0.85; 0.967, 0.86; 0.954, 0.80 |

Bold medians are over 5% slower than 0.3.0's. `tallyway256-approx` was 5 to 9% slower in each series, so that is a real loss: its rows now seek their lists.
`802fba6d` then removed a cause of the losses of `tallyway256-exact` and `small-exact`. These series were not repeated after it.

The large jobs, as seconds and then core-seconds. The first version was too slow for three runs, so it has one, in turn with `2aa34055`. With `--lists 268`, that round did not end in its nine minutes.

| Case | `55050a31` | 0.3.0 | `2aa34055`, once | 0.3.0, once | `271e27d`, once, and its recall |
|---|---|---|---|---|---|
| `text-approx` | 55.4 (54.8-65.5); 377 (375-497) | 64.3 (64.3-92.3); 494 (489-598) | 55.8; 419 | 83.9; 492 | 239; 1,890; 0.950, 0.80 |
| `slice-approx` | 99.1 (70.2-117); 346 (243-402) | 104 (76.3-113); 378 (265-403) | 93.4; 334 | 96.2; 351 | 278; 1,060; 0.952, 0.81 |
| `slice-long-lists` | **109 (73.0-133)**; 291 (249-345) | 90.6 (67.7-95.1); 317 (242-337) | | | |
| `clusters-exact` | 59.8 (55.2-62.3); 596 (566-646) | 68.8 (63.5-70.4); 633 (630-737) | 54.9; 540 | 59.1; 611 | 226; 2,570 |

The goal was 1.5x fewer core-seconds on the first two, and it is missed. With long lists the job used less CPU but took a fifth longer, so its workers waited more. We did not find out for what. The three jobs on workers shared one disk.

## Earlier figures, which the slice did not repeat

These are core-seconds of `--approx` on four EPYC cores, at commit `ba679d9` and in turn with 0.3.0. Workers have 2,400 MiB
(`bench/data_path.py`). The recall and its worst tenth are of 4,000 queries, by an exact join.

| Data | Size | nearjoin | 0.3.0 | Gain | Recall | 0.3.0's |
|---|---|---|---|---|---|---|
| Real: `phrases` | 350k x 2M x 384 | 79 (74-83) | 89 (87-99) | 1.13x | 0.959, 0.80 | 0.957, 0.81 |
| Real: `patches` | 350k x 2M x 256 | 56 (44-63) | 58 (50-64) | None | | |
| Generated text | 100k x 1.2M x 256 | 18 (18-20) | 17 (16-18) | None | 0.961, 0.85 | 0.960, 0.84 |
| Generated text | 1M x 12M x 256 | 342 (320-347) | 436 (388-444) | 1.27x | 0.958, 0.84 | 0.959, 0.83 |
| The same on four workers | | 627 (597-643) | 730 (688-772) | 1.17x | The same | The same |
| 12 clusters, on four workers | 600k x 7.5M x 256 | 261 (260-270) | 349 (311-427) | 1.34x | 0.961, 0.86 | 0.969, 0.87 |

So a text query costs 1.9 times as much among 12M rows as among 1.2M. [Counts](text-at-full-size.md#growth) project about that again for 120M.
