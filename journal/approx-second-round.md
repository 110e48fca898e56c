# APPROX: a second round for the queries that need it

## The problem

One limit, calibrated on a sample, gives the mean recall. A group of 1 to 3% of the queries barely moves that mean, so it
could get anything. In the worst cases most queries found all their neighbours in one list, the limit came out as 0, and the
group probed one list too.

| Case | The group | Before | After | Pairs a query: before, after |
|---|---|---|---|---|
| refresh | 2% of queries, near clusters added after training (l2, 32 dims) | 0.54 | 0.95 | 1,256; 2,188 |
| refresh on `tallyway` | The same, cosine, 64 dims | 0.92 | 0.98 | 4,105; 5,172 |
| thin | 2%, where 3% of the base is scattered thinly | 0.63 | 0.99 | 372; 709 |
| own lists | 2%, in a cloud of noise that has 80 lists of its own | 0.20 | 0.86 | 540; 812 |
| noise | 2% random queries on `tallyway` | 0.74 | 0.90 | 4,955; 5,619 |
| dot | 2% random queries on tight clusters | 0.77 | 0.99 | 385; 423 |
| `tallyway64` | None | | | 16,941; 17,492 |
| `words` | None | | | 37,138; 37,396 |

All asked for 0.95. These come from a driver of `Router` and `Shard`, checked on 4,000 queries. The figures below come from
NumPy on the same lists, with the true k-th distance as the floor. `E` is a list's excess over the nearest one, `C` the
squared distance to the nearest centroid, `R` that to the k-th neighbour, and `d` the dims.

## The first guess: a shorter first round

The hope was that knowing `R` would pick lists so much better that two rounds cost less than one. It does not. Pairs at 0.95:

| Rule | `tallyway64` | `tallyway256` | `words` | `sentences` |
|---|---|---|---|---|
| `E / C * sqrt(rank)`, in one round | 16,421 | 5,183 | 34,395 | 22,977 |
| `E / R * sqrt(rank)` | 16,040 | 5,117 | 35,217 | 22,787 |
| The distance to the border, over `sqrt(R)` | 27,391 | 5,556 | 65,078 | 40,576 |
| A Poisson regression on ten features, `R` among them, fitted to the same queries | 15,683 | 5,042 | 33,985 | 22,558 |

Under 5% is to be had, and the rules that get it are the worst for the groups (0.39 after a refresh), since the cheapest way to
a mean is to give up on hard queries. So the first round stayed, and the second is a net under it.

## Choosing the net

Each row adds lists to the first round's. `z` counts standard deviations of a neighbour's offset, taken as `sqrt(R / d)`.

| Probe also where | refresh | own lists | noise | Pairs on `tallyway64` | Pairs with uneven norms (7,664 without) |
|---|---|---|---|---|---|
| `E / R * sqrt(d)` is under 3 | 0.76 | | 0.99 | 19,009 | 19,674 |
| `E / C * sqrt(d)` is under 3 | 0.96 | | 0.97 | 18,469 | 25,333 |
| `E / 2 sqrt(C R)` is under 0.9, with `d` estimated from the sample | 0.78 | 0.82 | 0.91 | 16,476 | 40,640 |
| The border is within z = 1.5 | 0.87 | 0.86 | 0.95 | 18,657 | 9,546 |
| The same at 1.25, and further where `R` is below `C` | 0.98 | 0.79 | 0.90 | 17,280 | 9,188 |
| The same, with one spacing of centroids for all lists | 0.97 | 0.77 | 0.89 | 17,011 | 9,107 |

Only rules that know the spacing of the centroids survive uneven norms. One spacing for each query is as good as one for each
list. It also makes the second round a further stretch of the same ranking, so that one comparison tells whether a query needs
it. The product uses z = 1.4 at 0.95.

The estimate of how many dimensions the data fills, from the angles between residuals, gave 13 to 45 for data of one kind, and
was dropped. In its place the reach grows, up to what 64 dims would get, while under 4% of the sample goes further.

What went wrong on the way:

- Crediting the second round to every query in the calibration took the first round down to one list in the refresh case, and
  sent 96% of the queries on. Now only those that would go on anyway are credited, and 55% do. On the benchmark's sets 1 to 6% do.
- In few dimensions the net caught ordinary queries too: a join in 16 dims under dot scored 2.6 times the pairs, for a recall of
  0.999. The reach is now cut until nine queries in ten gain about one list at most, which left 1.07 times.
- Under dot, the shortfall was first measured from the nearest centroid. With uneven norms that can be an outlier, which the
  lattice pulls in, and 2% of the queries probed every list. It is now measured from the first list not probed.
- Answering the sample to three times k, to learn the first round's floors, was planned and not needed. The final floors make the
  reported recall too low, which showed only in a 12-dim test under dot: 0.856 for a true 0.876.

Still weak: under dot, a few long rows far from their centroid are invisible in its spread. Queries whose neighbours were all such
rows got 0.78.

The second round is dear for its size. On `tallyway64` it has 5% of the pairs and takes 9% of the search, because each list is
fetched from memory for one or two queries. Merging its answers also copies the whole block's candidates, which matters at
a large k: at 200, a join took 1.2 to 1.5 times as long as the release.

## Rare matches

The sample is answered without the threshold, which is then lowered until half of the sampled queries have a match. Calibrating on
all k neighbours would also be safe, but nearer neighbours need fewer lists. On `words`, with matches for 0.2%, 10% and 60% of the
queries, a query probed 47, 55 and 43 lists against 68 with no threshold, and the recall of the matches was 1.000, 0.994 and 0.961.
