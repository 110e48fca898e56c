# APPROX: counting signs by bit planes (overruled in part by [the cheaper sieve](approx-entering-lists.md))

[Entering a list](approx-entering-lists.md) later changed how coordinates are picked, and cut their number. This replaced the first [sieve](approx-sieve.md), and kept its caps. The data and the machine are the same. Other cores were compiling, and a
join's time varied by half, so variants took turns task by task inside one run, or were judged by counts.
**The targets of 4x in scoring and 2.5x in all are still missed**: [The sieve's entry](approx-sieve.md#whole-joins-of-real-embeddings) has the result.

## The problem

The first sieve spent 2.25 vector operations on a pair: XOR and mask, `vpopcntb` and an add, for every dimension, counted or not. Each visit to a list also fetched
the query's float32 point, 24 cache lines, to take its signs around the centroid. In the scoring of `phrases`, counting took 17 core-seconds and visits 10, of 50.

With one sign of 512 rows in a vector, a query reads only the dimensions that it picks, and a full adder takes two `vpternlog`. That is 0.7 operations a
pair, with no popcount instruction, and one source for every target.

## What each change gained

Suspects are the pairs that pass the signs and are multiplied. *Long lists* are Gaussian clusters of 256 dims, made as `generate` does, in lists of 23,000 to 28,000 rows.

| Change | Where | Before | After |
|---|---|---|---|
| Bit planes | The counting loop alone, ns a pair, at best | 0.23 | 0.09 |
| Far from a centroid, a query keeps the picks of its own point | `phrases`, core-seconds to enter lists | 16 | 3, and 3 for the distances |
| The origin stays at zero, so that unit rows share one bias | `phrases`, suspects a query | 3,770 | 1,080 (1,140 around each centroid) |
| The largest coordinates count twice, and the sieve may lose 15% of the misses, not 8% | `phrases`, suspects | 1,000 | 840 |
| The same, with half as many picks again near a centroid | Long lists, suspects | 21,500 | 10,500 |
| Unit queries under l2 keep their picks too | `phrases`, seconds of scoring | 14.2 | 10.6 |
| Under dot, wide cells are sorted by radius | Uneven norms, core-seconds of multiplying | 4.2 | 2.1 |
| Counts are not kept, but made again for the few hits, and waiting candidates are prefetched | `phrases` | | 2% |
| Bounds are tightened in float32 before values are fetched from scratch | Long lists, rows fetched for 1.5M returned | 5.4M | 2.7M, for 1.1 core-seconds |

On long lists in 13 stripes the scan took 13.6 core-seconds, against about 16 for the int8 scan and 24 for the first sieve. So the sieve suits a generated base of 1.5B rows too,
whose 4,096 clusters are each cut into many lists. On `sentences` and `patches` it gains nothing clear, and on `words` and `tallyway256` it loses a quarter, so the rule for it stayed.

Keeping the query's own picks had a trap. A near copy is then no longer parallel to what is compared, and signs saturate, so its cap fell below its score.
A pair in which at most 4% of the signs differ now gets the whole product of the lengths.

## The roofline

A core ran 10 `vpternlog` a nanosecond. A fetch from beyond 12 MB took at least 15 ns, and 5 to 7 ns for each further line. For a query on `phrases`, in the quietest run:

| Part | Work | Limit, µs | Measured, µs |
|---|---|---|---|
| Counting | 370 blocks of 512 rows, of which 15% is padding | 17, at the loop's best | 32 |
| Multiplying | 840 suspects of 12 cache lines | 5, from the second-level cache | 16 |
| Entering lists | 133 visits of 13 lines, and a distance each | 12, from memory | 12 |
| Offering | 120 hits in 25 offers | | 7 |
| Float64 scores | About 23 rows of 24 lines | 3, from memory | 6 |
| Routing | 1,893 centroids in int16, and ranking | 3 | 9 |
| Preparing queries and writing | | | 12 |

That is 94 µs, and 4x would be about 55. On a busy machine it was 150, since neighbours take the shared cache, which the int8 scan hardly needs.
Before the scoring, training takes 0.5 s, loading 1.1 to 2.5 s and the sample 0.5 s. Loading reads the 3 GB three times, and the sample runs at the int8 tile's usual speed.

The limits alone add up to 40 µs, so 4x needs fewer pairs. The prototype met 27,000 in 23 lists, where a join meets 160,000 in 133. It spilled into 4,096 flat lists, did not count that build, and tuned
to 0.952 on 5,000 known answers, letting the worst tenth fall to 0.72-0.75. Keeping the worst tenth takes a mean of 0.967, and [twice the pairs](approx-spilling.md#the-worst-tenth-takes-much-of-it-back).

## What failed

| Try | Result |
|---|---|
| Spilling into 4,096 lists | 78,000 pairs in 72 lists, but half as many suspects again, and 35 core-seconds with the centroids |
| 1,024 lists with 120 training rows each, and the truly nearest for every row | A fifth fewer blocks, which only repaid the assignment |
| The sieve may lose 20% of the misses | A quarter fewer suspects, and a tenth more pairs |
| Three tiers in place of four | The same |
| Blocks of 60,000 queries | 7% or so in two runs, for 0.6 GB |
| Groups of 32 or 128 queries; batches of 128 to 1,024 | Equal, or up to 11% slower |
| Fetching suspects' codes between counts, or 4 to 12 pairs ahead | Equal, or up to 7% slower |
| Multiplying panel by panel, to stay in the first-level cache | No gain that showed. It stayed, since its lister needs no compress |
| Two or four picks in one load; loads fused into the adders; 1,024 rows a block | Equal; 13% slower; a fifth or more slower a row |
| Fetching whole rows for their float64 scores | The same |

The wrong guess was that 400 operations would take 30 ns. They take 46 alone, and 60 to 70 beside other threads.
