# Never missing a copy

## The problem

A deduplication with `--approx` and a threshold kept whole groups of equal rows: nine of 500 groups found no match, and
some rows missed themselves. Equal rows share one fate, so a mean recall hides that. There were three causes.

- A row gets its list by descending the tree, or by the shortlister if rows spill. A query ranks all centroids, with a
  weight for their spread. The two can disagree, and a tight threshold leaves few probes to make up for it.
- The sieve's cap is a guess. Seen from the origin, or under `dot`, a copy's signs differ from the query's, so its cap
  could fall below its score.
- Float32 and float64 rows are rounded differently on the way to the lattice. This one is from reading the code.

## The choice

Each query also probes its own list, found by the base's own code and in the base's type. Grouped queries already got a
list when they were read, by a rough descent. They now get the true one, and the rough descent is gone. The rule is
calibrated without own lists, so it is what it was, and near copies lose nothing. The held-out recall counts them.

Under `--nprobe`, the own list is added and replaces none, since the manual promises the N nearest.

In the own list, the query works out how many signs a copy would differ in, and every row up to that count gets the
Cauchy-Schwarz bound. A spilled query probes its own list first, so that a copy counts there. These rivals were judged
on paper, and not built:

| Option | Why not |
|---|---|
| Scan the own list without the sieve | One list in full costs about as much as five sieved, of a few dozen |
| Work out the copy's count in every list | It reads the query's point at each visit: an estimated 15 to 25% |
| A hash table of vectors in each shard | 8 bytes a row, and a second way past conditions, groups and twins |
| Make the query's anchor the centre in its own list | Not enough under `dot`, where the query is scaled |

## The cost

Measured on four cores of a busy machine, alternating with 0.3.0, at recall 0.95 and k=20. The true recall is by brute
force on 2,000 queries. The first two sets are synthetic, with 40 strong directions and noise. No real embeddings were timed.

| Job | User seconds, old | New | Recall and worst tenth, old | New |
|---|---|---|---|---|
| 200k x 400k x 384, spilled | 31.3, 33.3, 25.1 | 33.5, 25.9, 25.3 | 0.9546, 0.846 | 0.9546, 0.846 |
| 40k x 400k x 384, sieved | 6.7, 7.7, 6.8 | 7.8, 7.3, 7.4 | 0.9512, 0.848 | 0.9512, 0.848 |
| 1M x 1M x 128, generated clusters | 18.3, 17.5, 19.1 | 18.3, 19.4, 19.2 | 0.9611, 0.803 | 0.9613, 0.803 |

That noise hides the cost, so one profile of each version was taken too. K-means and routing went from 12.1 to 12.5% of
the user time on the clusters, and from 11.2 to 12.3% on the sieved job. The sieve's planning went from 2.0 to 2.5%.
