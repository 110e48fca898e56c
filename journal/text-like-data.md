# Generated vectors that are as hard as text

## The problem

Large joins were measured only on Gaussian clusters, and those mislead. A prototype search gained 3 to 8 times on them, and 0.9 to 1.3 times on four real sets.
Inside such a cluster, neighbours agree only on the strongest axes. The largest real set, `phrases`, has 2M rows, and the full job 1.5B.

## The design

`generate --text-like` draws the usual mixture in 56 dims, and passes it through a random network with one layer of 512 units, of which a row fires about 45.
Near rows fire the same units, so they agree on every axis. Rows differ in how far they lie from their cluster's centre, and the inner ones are hubs. The five hot clusters and the
repeats come with the mixture. Both layers are the 16-bit panels of k-means, whose sums are exact, so no new SIMD code was needed and all targets give the same bits.

With the Parquet, a row of 256 dims took 2.1 µs of user time on a busy Zen 5 (one run). So 1.5B rows take about an hour of one core, besides the writing.

## How near it comes

From `bench/likeness.py`, in 384 dims, without the hot 8%. Pairs are for a recall of 0.95 at k = 20, with flat k-means and a fixed number of probes. They vary by about a tenth with the 1,000 queries.
The *tail cosine* is that of a row and its nearest, once the centre and first 64 axes of the row's eighth of the data are removed. Gaussian clusters have 0.10.

| | `phrases` | Text-like |
|---|---|---|
| Variance on 8, 32, 64, 128 axes | 0.14, 0.34, 0.51, 0.73 | 0.13, 0.35, 0.53, 0.76 |
| Tail cosine | 0.36 | 0.32 |
| Hubness (skewness) | 1.6 | 1.9 |
| Pairs and 20th score: 32,000 rows, 256 lists | 9,000, 0.42 | 9,600, 0.41 |
| 128,000, 512 | 24,000, 0.48 | 22,400, 0.47 |
| 512,000, 1,024 | 55,500, 0.54 | 50,100, 0.52 |
| 2,048,000, 2,048 | 126,000, 0.60 | 103,200, 0.57 |

**Its pairs grow as N^0.57, and those of `phrases` as N^0.64.** If that went on, it would flatter 1.5B rows by a factor of two. Nothing real is large enough to tell.

## What was tried

In NumPy, one run each. The trouble was always the growth.

| Mixture | Thousand pairs at the four sizes | Tail cosine |
|---|---|---|
| The usual one, in 64 dims | 4, 8, 16 | 0.35 |
| Centres half as far apart, 48 dims | 8, 19, 39 | 0.31 |
| Clusters of very uneven widths | 11, 27, 48 | 0.39 |
| Rows of uneven spread, 4,096 clusters (in the program) | 10, 23, 42, 87 | 0.33 |
| Each row the sum of two or three centres, like words | 8-11, 17-25, 39-46, 90-92 | 0.31-0.34 |
| **Rows of uneven spread, 65,536 clusters** | 11, 25, 53, 112 | 0.33 |
| The same with tighter clusters | 11, 25, 50, 97 | 0.35 |

Once the lists are about as many as the clusters, they match them, and the search gets easier. A higher threshold or more units flatten the spectrum and raise the tail cosine, but 1,024 units with
a threshold of 2 left only 0.39 of the variance on 64 axes.

## What is left

1. The same easing may come at tens of thousands of lists. `--clusters 65536` gives a million clusters, and was not counted.
2. Clusters within clusters at every scale should keep the growth up. Changing the shape changes its rows, so do that before a release, or under another name.
3. Only 384 dims were compared, and only with one model and corpus.
