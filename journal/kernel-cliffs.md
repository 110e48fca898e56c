# The kernel's cliffs: data that sends most pairs to the float64 score

Eight shapes of data took 6 to 15 times as long as noise of the same size. Each had its own cause. The figures are whole
joins of 4,000 queries, mostly against 200,000 x 128, as multiples of noise, on 10 busy cores.

| Shape | Cause | Cure | Before | After |
|---|---|---|---|---|
| Queries 1e6 times as long as the rows | Their squared length took all of a float32 | Leave it out of the values | 7.9 | 0.9 |
| Rows 1e-6 apart | The allowance for the score's own rounding was 700 times what it needs | Derive it from the dims | 13.9 | 1.2 |
| One dim, under cosine | Half of the rows tie at 1 | Score only rows earlier in row order | 9.4 | 1.8 |
| No dim in common | All rows tie at 0 | A bit for each run of dims proves the zero | 15.0 | 1.2 |
| One-hot queries | The same | The same | 13.2 | 0.9 |
| Zero queries under l2 | Distances differ only in their last float32 bits | Ask equal queries once | 7.5 | 0.8 |
| 60% of the rows tiny, under dot | The median set the scale, and the slack held a product with the centre that dot does not need | Scale by the long rows too, and drop that term | 10.1 | 1.0 |
| 0.1% of the rows hold -9999 | One row set its cell's slack | Cells by length | 5.9 | 1.2 |

Cells by length also took 1,331 x 326k x 768 with log-normal lengths, l2 and k=1,000 from 19 to 3.8 CPU seconds. A slack
for each panel would need no pass over the rows, but would change the proof, and leave the centre where a sentinel drags it.

Taking only earlier rows whenever a query has k rows at 1 would be a disaster for a self-join with k=1, which would score half
of the base. So it starts only after a crowd of candidates, and only in cells where few rows are earlier.

No bound with any slack can prove a tie, so masses of ties at other scores remain slow.

## Exclusions

Guessed floors assumed that a query excludes one row. With 100, every guess failed, and the second search had no floors
from estimates at all. Now candidates are checked best first, before they count towards a floor.

| The nearest rows excluded, 320k x 4M x 64 | Pairs | µs a query, two runs |
|---|---|---|
| None | 445k | 136, 162 |
| 1 | 449k | 168, 180 |
| 100 | 566k | 184, 243 |
| 1,000 | 838k | 522, 582 |

The added pairs are the price of a floor at the 120th row in place of the 20th. Checking early would add a cache miss for
each candidate to a plain self-join, so one query in 16 is watched, and all are checked only once 2% of those exclude several rows.

Exclusions also turned off the shortcut for equal queries. A self-join of 200,000 x 64, of which 90% are equal, took 75 CPU-seconds with
`--exclude-self` and 1.3 without. Equal queries now share one search for k+1 rows with no exclusions, and only one that excludes several of those is
searched again: 4.2 s.

## One huge feature under dot

With one feature near 1e6, float32's slack is as wide as the scores' spread: 35 CPU-seconds for 4,000 x 200,000 x 128, against 0.85 for noise. Moving
the origin changes dot products, so it had been left out. But moving only the rows changes all of a query's products alike, by an amount that float64 can
keep: 0.7 s. It is done only where the mean is 32 times the spread, since rows of uneven length prune by their distance from zero. A sieve's space stays as it was.

## Near copies among other rows

Half of 12,000 x 500,000 x 256 lay in one cluster, a hundredth as wide as the data. I expected that k-means could not part it. It did, but half of those cells also got a few ordinary rows.
Their radius was then 0.95 in place of 0.011. Float32's slack grows with its square, and was as wide as the scores' spread. Such **strays** now go to cells of their own.

| CPU-seconds, measured in turn on a busy machine | Three runs |
|---|---|
| Before | 24.1, 22.7, 22.6 |
| Strays leave each leaf of 256 rows or more | 9.5, in one run. Short leaves join the next, and brought theirs along |
| **Strays leave each cell** | 2.9, 2.5, 2.5 |
| With `--stripes 12 --stripe-by lists`, which had avoided the cliff | 3.3, 3.2, 3.2 |
| Data with no such cluster: before; now | 2.4, 2.5, 2.3; 2.8, 2.5, 2.4 |

Seven rows tell whether a cell is tight, and only then are all measured. A shard with too few queries to be clustered gets no such help.
