# The exchange: whole lists in each stripe (overruled in part by [scratch](scratch.md) and [training by tasks](training.md))

A stripe is now one region of lists, and a large sample is trained in branches.

Real figures are single runs of the test job (4M x 50M x 64) on 100 one-core machines, with MinIO on 16 more. Their speed varies from hour
to hour, so compare only within a table. [large-fleets.md](large-fleets.md) goes on to more machines.

## The problem

In release 0.1.0 a stripe was a random sample of the base, so every query visited every stripe. The planner paid for few stripes with
many copies: APPROX shipped 162 GB for 14 GB of input, and took 222 s, of which 186 s came before any scoring.

## From the first version to the one kept

| Change | APPROX, s | EXACT, s | What showed next |
|---|---|---|---|
| Read all, count the lists, deal them, then exchange | 91 | 134 | Sampling took 50 s behind the bulk reads, and the exchange 13 s after them |
| Deal by the sample's counts, so that stripes fill during the reading; start the sample's reads where row groups start; limit added copies | 68 | 106 | The sample still queued behind large reads |
| Sample first, and then read in bulk | 67 | | The centroids took 19 s to reach the workers through the busy store |
| Pass findings between workers, and deal more finely | 64 | | Holders waited 70% of the time for answers to their claims |

The store needed 38 s in that hour. The cure for the last row was to let a holder claim many small tiles at once.

Training stayed one task. It takes 1 to 2.5 s on one core once the sample is there, and the base is read meanwhile, so splitting it
into tasks for its branches was not built.

## Dealt lists against regions

Both are the same code. A stripe is some runs of neighbouring lists: one run is a region, and many are lists dealt nearly at random.

| APPROX on 100 machines | Scoring, s | Shipped, GB | Candidates | Busiest holder over the median |
|---|---|---|---|---|
| 1 run | 18.0 | 39.8 | 123M | About 2.3x |
| 4 runs | 19.1 | 40.9 | 159M | |
| 16 runs (kept with two copies) | 21.6 | 47.2 | 223M | About 1.3x |

Regions ship less and give better floors at home, but hot clusters make hot stripes. Sixteen runs were kept for the even load, though
these runs were bound by latency and do not show it paying. With more copies to share a hot stripe, and under EXACT, there are as few as four.

## Between peers against through the store

Commit `3cd9cf1` stores each chunk sorted by list, and holders read their ranges back. It needs regions, since each further run costs
a request for every pair of a stripe and a chunk. `python -m bench.cluster --workers 12 --s3 --join=--approx` with 12 stripes in
two copies, 320k x 4M x 64, on a busy machine with a local MinIO, three runs each:

| Exchange | Cold, s | Loading, s | Warm, s | Candidates a result row |
|---|---|---|---|---|
| Through the store, 1 run | 4.97 (4.43-7.36) | 6.0 in the last run | 1.45 (1.41-1.51) | 1.1 |
| Between peers, 1 run | 2.52 (2.41-2.59) | 1.3 | 1.44 (1.41-1.46) | 1.2 |
| Between peers, 16 runs | 2.39 (2.32-2.91) | 1.2 | 1.39 (1.35-1.39) | 1.7 |

Through the store the base crosses the scarcest link three times in place of once. Its merit is that a lost reader costs nothing. Between peers
its chunks are read again, which is a quarter of the base at the worst, and only when a stripe is still missing them.

## Skipping whole stripes by proof

An exact join sends every query to every stripe, and the holder's kernel then rules out most cells. To spare the shipping too, the owner
would need a proof of its own, and all that it could be given cheaply is a ball round each list. A throwaway script counted what balls rule out, with the
true final floors and lists of only 500 rows, which both flatter them:

| Data | Regions | Lists ruled out | Regions ruled out | Stripes of four regions ruled out |
|---|---|---|---|---|
| `tallyway64` | 50 | 25% | 8% | 1% |
| `tallyway64` | 200 | 26% | 15% | 7% |
| `words` | 50 or 200 | Under 1% | None | None |

Queries are under half of what an exact join ships, so that would save about 3% of the bytes. It is not in the product.
