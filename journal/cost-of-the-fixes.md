# What the fixes cost together

Commit `c7f1126` against `fbaab8e`, alternately, in one process with `--threads 8` on an otherwise idle AMD EPYC. The tables are from `generate`, k is 20, and the output is a
Delta table. Each result passed `verify --sample 50`, and each job had one digest in all its runs. The exact join's digest is the same in both versions.

| Job | `fbaab8e`, seconds | Now | Ratio of the medians | Reported recall |
|---|---|---|---|---|
| EXACT, 640k x 8M x 64 | 50.8, 41.8, 43.0 | 49.5, 41.0, 42.0 | 0.98 | |
| APPROX, the same tables | 6.56, 4.71, 4.97 | 5.24, 5.85, 5.31 | 1.07 | 0.958, now 0.965 |
| The same with `--invalid skip` | 5.02, 4.87, 4.92 | 5.45, 5.91, 5.51 | 1.12 | The same |
| APPROX, 200k x 2M x 256 | 2.55, 2.29, 2.54 | 2.60, 2.70, 2.67 | 1.05 | 0.958, now 0.971 |

APPROX scores 20% more pairs at 64 dims, and 27% more at 256, since more groups of queries must reach the recall. The inputs were in the page cache, which hides
the count of lengths under `--invalid skip`. No cluster and no slow store was timed. Each entry in `bugs/` has its own fix's cost.

## After the fixes to memory and lists

Commit `4950b33` against `fbaab8e`, alternately, on the first tables above, with all 32 virtual cores of a shared AMD EPYC host. Each result passed
`verify --sample 20`, and the exact digests were equal. The warm-up is in brackets.

| Job | `fbaab8e`, seconds | Now | Ratio of the medians |
|---|---|---|---|
| EXACT | (15.3), 17.6, 19.2, 13.9 | (17.0), 14.0, 14.5, 14.7 | 0.83 |
| APPROX | (3.16), 2.99, 3.65, 2.96 | (3.76), 3.28, 3.06, 3.55 | 1.10 |

Both medians lie within `fbaab8e`'s range. Its two slow exact runs waited for the host's cores, so 0.83 is no gain: the quietest runs took 13.9 and 14.0 s.

## After the fixes to indexes' memory, pages and scheduling

Commit `636d5e3`, in the same way, on a quiet host. The exact digests were equal again.

| Job | `fbaab8e`, seconds | Now | Ratio of the medians |
|---|---|---|---|
| EXACT | (15.6), 15.2, 15.3, 15.0 | (15.5), 15.3, 15.0, 14.6 | 0.98 |
| APPROX | (2.99), 3.07, 2.91, 3.05 | (3.28), 3.26, 3.17, 3.21 | 1.06 |

## After the last fixes to the path of rows

Commit `fb535b0`, in the same way. Every result passed `verify --sample 20`, and the exact digests were equal.

| Job | `fbaab8e`, seconds | Now | Ratio of the medians |
|---|---|---|---|
| EXACT | (16.2), 15.0, 15.6, 15.4 | (15.0), 15.6, 15.9, 15.7 | 1.02 |
| APPROX | (3.19), 2.86, 3.04, 3.06 | (3.25), 3.41, 3.29, 3.36 | 1.10 |

## After the fixes to endings, inputs and the quarter

Commit `c512e23c` against `8bcabce4`, alternately, on an idle AMD EPYC with 32 cores. Joins have 16 threads and k = 20. The clustered tables are
300k x 4M x 128, and the text-like ones 300k x 1.5M x 256. The rows were not compared, and no real embeddings were timed.

| Job | `8bcabce4`, seconds | Now | Ratio of the medians |
|---|---|---|---|
| EXACT, clusters | 7.7, 7.1, 7.4 | 6.9, 7.2, 6.9 | 0.93 |
| The same in 8 passes | 11.6, 11.6, 10.5 | 11.3, 10.7, 11.5 | 0.97 |
| APPROX, clusters | 1.98, 2.07, 2.06 | 2.13, 1.87, 2.02 | 0.98 |
| The same with a quarter forced | 5.3, 5.2, 5.0 | 8.5, 8.5, 9.0 | **1.63** |
| APPROX, text, to a `.parquet` file | 2.47, 2.61, 2.38 | 2.42, 2.32, 2.43 | 0.98 |
| APPROX, text, on 8 local workers of 2 threads | 4.01, 3.91, 4.03 | 3.96, 4.14, 4.00 | 1.00 |
| 20 tiny named jobs to a table | 2.13, 2.07, 2.00 | 2.19, 2.12, 2.22 | 1.06 |
| The same to a file | 2.05, 2.16, 2.02 | 2.13, 2.18, 2.34 | 1.06 |
| `verify` of the exact join | 0.77, 0.76, 0.75 | 1.37, 1.35, 1.30 | **1.79** |

The quarter pays for four times the held-out queries, which a job of over four million queries had already. Where the samples are about equal, at a recall
of 0.99 and 100k queries, it took 5.8 s against 6.0 (one run each).
