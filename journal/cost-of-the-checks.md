# What the checks of saved work and of the whole cost

`2475b0b` and `08d5cc49` ran in turn, three times each, on an idle EPYC with 32 cores. The tables came from
`nearjoin generate --query-rows 200k --base-rows 2M --dims 256`, with k = 10. One process had 16 threads, and the cluster 8 workers of 3.
Each job's digest was the same in all six runs.

| Job | Seconds before | After | Ratio of medians |
|---|---|---|---|
| EXACT | 7.22, 7.10, 6.31 | 8.34, 7.32, 6.74 | 1.03 |
| APPROX | 1.80, 1.75, 1.64 | 2.02, 1.74, 1.74 | 1.00 |
| APPROX with `score < 0.8` | 52.76, 54.24, 49.98 | 55.19, 51.05, 50.68 | 0.97 |
| APPROX with four keys | 1.92, 1.91, 1.86 | 1.84, 1.55, 1.83 | 0.96 |
| EXACT with a filter that all rows pass | 7.54, 7.23, 6.50 | 7.08, 6.66, 6.65 | 0.92 |
| An index build | 2.89, 2.85, 2.65 | 2.71, 2.75, 2.76 | 0.96 |
| APPROX through it | 1.95, 1.84, 1.76 | 1.76, 1.68, 1.76 | 0.96 |
| EXACT on the cluster | 8.38, 7.59, 7.76 | 8.22, 7.54, 7.90 | 1.02 |
| The same again | 6.11, 5.51, 4.91 | 6.15, 5.19, 6.18 | 1.12 |
| APPROX on the cluster | 2.48, 2.34, 2.33 | 2.35, 2.13, 2.38 | 1.00 |
| The same again | 1.45, 1.44, 1.38 | 1.49, 1.33, 1.50 | 1.03 |

Runs of one program differ by up to a fifth, so only a larger cost would be sure to show. A repeated job on a cluster may well be slower, since it now waits
for its own findings before it trusts kept stripes. S3 and Python were not timed.

## With the deadlines and the bounds on memory

`2475b0b` and `d3cac057` ran in the same way on a busier host, and each worker had a `--cache` of 2 GiB. The digests were equal again.

| Job | Seconds before | After | Ratio of medians |
|---|---|---|---|
| EXACT | 11.88, 10.39, 10.36 | 10.32, 10.11, 9.80 | 0.97 |
| APPROX | 2.75, 2.62, 2.59 | 2.81, 2.64, 2.69 | 1.02 |
| An index build | 3.94, 3.94, 3.83 | 4.05, 4.02, 4.15 | 1.03 |
| APPROX through it | 2.37, 2.39, 2.38 | 2.35, 2.33, 2.30 | 0.98 |
| EXACT on the cluster | 11.73, 10.29, 11.09 | 11.13, 10.98, 10.62 | 0.99 |
| The same again | 8.36, 7.64, 8.40 | 8.20, 8.06, 8.12 | 0.97 |
| APPROX on the cluster | 3.51, 3.39, 3.73 | 3.47, 3.55, 3.24 | 0.99 |
| Through the index there | 2.24, 2.28, 2.60 | 2.25, 2.09, 2.19 | 0.96 |
| The same after a restart | 2.10, 1.92, 2.21 | 2.17, 2.22, 2.07 | 1.03 |

Only the index build was slower in every run. Deleted rows, compressed Arrow and uploads were not timed.

## With every part read back

`06230792` and `e7e6bde4` ran in the same way on an idle host, with no cache, and with MinIO on the same machine. The digests were equal. Between them
also lie the checksums of waiting inputs, freeing scratch on another thread, and the order of a small batch's visits.

| Job | Seconds before | After | Ratio of medians |
|---|---|---|---|
| EXACT | 6.76, 6.58, 7.33 | 6.35, 6.92, 6.45 | 0.95 |
| APPROX | 1.75, 1.72, 1.93 | 1.62, 1.85, 1.69 | 0.97 |
| An index build | 2.78, 2.67, 2.92 | 3.17, 3.25, 3.10 | 1.14 |
| APPROX through it | 1.72, 1.63, 1.74 | 1.74, 1.92, 1.61 | 1.01 |
| EXACT for 500 queries, on the cluster | 0.48, 0.54, 0.53 | 0.53, 0.56, 0.57 | 1.06 |
| EXACT there | 7.37, 7.29, 7.18 | 7.61, 7.89, 6.87 | 1.04 |
| APPROX there | 2.39, 2.31, 2.45 | 2.49, 2.65, 2.41 | 1.04 |
| The same with `--force-scratch` | 2.45, 2.65, 2.73 | 2.50, 2.80, 2.56 | 0.97 |
| An index build there | 1.89, 1.97, 1.93 | 2.37, 2.53, 2.41 | 1.25 |
| The same, to S3 | 2.73, 3.42, 3.48 | 3.37, 3.82, 3.65 | 1.07 |
| APPROX there with k = 100, to S3 | 3.70, 3.74, 3.63 | 4.01, 3.92, 3.85 | 1.06 |

An index is as large as its base, so its build pays the most for the second read.

## All of 0.3.0's fixes

`2475b0b` and `a448d2e4` ran in the same way on an idle host, with no cache, after one untimed round. The digests were equal.

| Job | Seconds before | After | Ratio of medians |
|---|---|---|---|
| EXACT | 6.99, 7.23, 7.81 | 7.48, 7.29, 7.26 | 1.01 |
| APPROX | 1.95, 1.89, 2.05 | 1.88, 1.85, 1.78 | 0.95 |
| APPROX to one file | 2.05, 1.96, 1.88 | 1.83, 1.87, 1.88 | 0.95 |
| An index build | 2.86, 2.76, 2.83 | 3.17, 3.12, 3.28 | 1.12 |
| APPROX through it | 1.71, 1.82, 1.68 | 1.73, 1.70, 1.74 | 1.02 |
| EXACT on the cluster | 8.03, 7.97, 6.97 | 7.72, 7.81, 8.06 | 0.98 |
| The same again | 6.28, 5.53, 5.66 | 6.10, 6.10, 5.84 | 1.08 |
| APPROX there | 2.56, 2.32, 2.49 | 2.42, 2.43, 2.40 | 0.97 |
| An index build there | 2.00, 1.88, 1.84 | 2.26, 2.22, 2.43 | 1.20 |
| Through the index there | 1.69, 1.53, 1.49 | 1.47, 1.47, 1.44 | 0.96 |

All ten together took 1.03 times as long, and 1.05 times the CPU. S3 and Python were not timed.
