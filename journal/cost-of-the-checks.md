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
