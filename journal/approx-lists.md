# APPROX: how lists are made (overruled in part by [zones](approx-zones.md), [spilling](approx-spilling.md) and [the index by runs](index.md))

Most rows now seek their lists, some joins spill, and an index is exchanged by list.

All figures are for k=20, cosine, recall 0.95, on a shared AMD EPYC with AVX-512 VNNI. "Pairs" are base rows met by
one query. They come from NumPy experiments on 2,000 queries, using the product's k-means, and do not depend on the
machine's load; times do, by up to a factor of two. The sets are the reference workload (4M x 64, "tallyway"), word
vectors (293k x 300) and sentence embeddings (284k x 384).

## The same lists on every CPU

Reruns must give the same rows, so lists cannot depend on rounding. float32 without fused multiply-add would do, but
16-bit integers multiply twice as many values an instruction and their sums are exact in any order. int8 was ruled out
on paper: its error in a product, about 0.001, equals the differences between centroids inside a tight cluster. Each
node of the tree has its own origin and scale, so a cluster 1e-7 wide at an offset of 1e5 is still split evenly.

The first version assigned 4M rows in 2.2 core-seconds. Clang had split `vpdpwssd` into a multiply and an add; with
`-mtune=znver4` on that file and aligned panels it took 1.6. A bare loop of the instruction reached only 75 GMAC/s
there, a third of what the design had assumed, which made every comparison with all centroids look much dearer.

## Descending the tree, or comparing with every centroid

Pairs with a fixed number of probes, 32 training rows a list:

| Set, lists | Descent | Nearest of all | and 3 Lloyd passes | Core-seconds to assign: descent / all |
|---|---|---|---|---|
| tallyway, 1,024 | 48,962 | 29,347 | 29,607 | 1.1 / 6.2 |
| tallyway, 4,096 | 19,086 | 16,964 | 17,032 | 1.6 / 27.8 |
| tallyway, 8,192 | 21,073 | 14,106 | 12,721 | 1.3 / 48.8 |
| words, 1,024 | 73,914 | 62,871 | 57,317 | 0.2 / 2.1 |

Descent loses most when the top of the tree cuts through natural clusters: 4,096 lists looked good only because their
64 top nodes happen to match the workload's 64 topics. Comparing with all costs more than the whole join. In between,
each lowest node may also pick other nodes' leaves. With per-query probing:

| Extra leaves chosen by | Choices | tallyway, 2,048 | words, 800 | sentences, 800 |
|---|---|---|---|---|
| none | | 24,437 | 38,864 | 28,337 |
| distance to the node's centre | 128 | 21,245 | 32,802 | 24,003 |
| the same | 256 | 19,863 | 30,500 | 22,161 |
| the same, and 3 Lloyd passes | 256 | 18,947 | 27,437 | 20,008 |
| votes of the node's rows, and 3 passes | 256 | 18,994 | 27,040 | 19,988 |
| all leaves, and 3 passes | all | 17,965 | 24,671 | 17,722 |

Votes gain nothing over the centre, which needs no rows. A join uses 192 choices and an index 1,024. The version with
plain descent is "Add APPROX joins and index builds to the job engine" (22c8bde).

## List size

Whole joins of 320,000 queries on tallyway, one run each on 6 cores:

| Lists | Rows a list | Probes | Pairs | User CPU seconds |
|---|---|---|---|---|
| 1,024 | 3,906 | 6.6 | 26,500 | 13.8 |
| 2,048 | 1,953 | 10.2 | 20,200 | 12.8 |
| 4,096 | 977 | 14.3 | 14,100 | 13.7 |

On words, 800 lists took 6.5 s and 1,600 took 8.8. The first guess was 4,068 lists for tallyway, from pricing a
comparison with a centroid at 3 pairs. It left out picking the probes and the cost of entering a list; at 8 pairs the
formula gives 2,637. The optimum is flat.

## The training sample

Going from 34 to 80 rows a list cut an index's pairs on tallyway from 16,000 to 13,700, so an index does that. On the
fly, the training would cost about what it saves.

The sample is read in 64 or more runs, since a page must be decoded whole. On a base sorted by cluster (500k rows) those
runs saw only a few clusters, and a query needed 10,455 pairs against about 4,600 on the same rows shuffled. Reading more
runs always would cost up to a whole pass over the base. Instead the sample tests whether each row is nearer to the
next than to a remote one, and if so is read again in 16 times the runs: 4,517 pairs.

## Spilling rows to a second list

Rows nearest to a border were also put in the nearest other list. Pairs with 1,024 lists and plain descent:

| Rows spilled | tallyway (1M rows) | words | sentences |
|---|---|---|---|
| none | 10,628 | 34,816 | 24,376 |
| a quarter | 7,511 | 29,069 | 17,547 |
| all | 8,111 | 25,680 | 15,181 |

A quarter saves 17 to 29%, but those are largely the rows that descent had misplaced, and sharing leaves saves 22 to
29% with no copy. Spilling would also need a comparison with every centroid, a quarter more reading and memory (loading
is a third of the job), and a kernel that counts a row once when it meets it twice. It was not built, and its gain on
top of shared leaves was not measured.

## An index with no shuffle

The design called for an exchange by centroid. It was dropped before it was built: segments that are sorted on their
own need one read and one write, no task ever holds a hot list, and a refresh can keep whole files. The price is that a
list lies in one file of every segment. On tallyway a build took 2.0 s on 6 cores, and a refresh with nothing changed 0.14 s.
That price proved too high on a cluster: see [index.md](index.md).

Exact list sizes would have needed a count for every segment and list, kept through refreshes. They serve only to
guarantee k rows, for which a lower bound is enough, so the training sample's counts are used. Repeated ids break that
bound under `--exclude-self`, so the most frequent id's count in the sample is added to k.

## Where the time goes, and the target that was missed

The target was 5x the quickest peer. The race in `docs/approx.md` gave 3.5 to 4.6x with the build and 2.5 to 3.8x with
an index. The design's estimate had compared with Faiss scanning a list once for each query; its `big_batch_search`
scores lists as matrices too.

| Share of CPU time, with an index | tallyway | words |
|---|---|---|
| The int8 multiply, the exact sample included | 38% | 53% |
| float64 rescoring | 10% | 8% |
| Choosing probes | 8% | 2% |
| Entering lists | 3% | 9% |

The rest is reading, packing and writing, with no item over 5% but for clearing fresh pages. The multiply runs near the
core's peak, so only fewer pairs would help. On sentences, 2,000 lists trained on half the base cut them from 1.42 to 0.90
billion, but choosing and entering lists took all the gain (6.1 and 7.0 CPU seconds, against 5.9 and 6.3). Not tried:
answering most of the sample with wide probes instead of exactly, and choosing probes through the tree.

The recall costs less than the fixed work. Seconds on the fly, as the median of three on a machine at six times its
capacity, and the true recall of 12,000 queries:

| Asked | 0.8 | 0.9 | 0.95 | 0.98 | 0.99 |
|---|---|---|---|---|---|
| tallyway | 3.1, 0.824 | 4.2, 0.913 | 3.8, 0.958 | 4.7, 0.983 | 4.7, 0.991 |
| words | 1.5, 0.811 | 1.9, 0.904 | 2.1, 0.953 | 2.9, 0.981 | 3.4, 0.990 |

## Smaller lists and cheaper routing: no gain

CPU seconds of each stage on a busy Zen 5, with the queries sorted by list; single runs, which differ by a fifth.

| Set, lists | Pairs | Train | Assign | Choose probes | Search |
|---|---|---|---|---|---|
| `tallyway64`, 2,637 | 16,941 | 0.5 | 1.6 | 1.1 | 5.9 |
| 5,274 | 13,998 | 1.2 | 2.4 | 2.4 | 6.0 |
| 10,548 | 11,057 | 2.2 | 2.4 | 4.1 | 7.0 |
| `words`, 605 | 37,138 | 0.4 | 0.6 | 0.3 | 4.9 |
| 1,210 | 28,608 | 0.7 | 0.6 | 0.4 | 4.7 |
| 2,420 | 22,201 | 1.4 | 0.6 | 0.8 | 5.7 |

Even free routing would not make smaller lists pay: entering a list costs what the fewer pairs save. At the multiply's peak, the
pairs are only a quarter of the search on `tallyway64`, and half on `words`.

Routing through candidates was counted too, and not built. A query would rank only some of the groups of 32 consecutive lists.
The recall that this loses on `tallyway64` with 83 groups:

| Groups chosen by their distance to | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| The query's own list | 0.022 | 0.014 | 0.010 | 0.004 |
| The nearest mean of 8 consecutive lists | 0.034 | 0.020 | 0.013 | 0.007 |
| The query, with each group as its mean | 0.062 | 0.038 | 0.017 | 0.007 |

With 12,000 lists, 64 of 375 groups still lost 0.006 to 0.012, and on `words` 8 of 19 lost 0.05 or more. Winning 0.01 back takes
about as long as routing does.

Three changes to the kernel's probed search gained too little to keep. A spin lock in place of each query's mutex gained nothing
that could be measured, since the mutex only waited for stores that had missed the cache. Fetching a query's waiting candidates
early gained about 3% of the search. Giving each thread its own 1,024 to 4,096 queries gained up to 10% of it at 256 and 300 dims,
and lost as much at 64.

What was kept is small. A node drops the shared leaves that almost none of its rows choose, the lists are sorted only as far as a
query needs them, and the centres of float32 rows are stored as float32. For the 9,650 lists of 4M x 50M x 64, one core trains in
1.7 s and calibrates on 8,192 queries in 0.25 s, and the lists take 3.0 MB.
