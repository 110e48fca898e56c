# An exact join's queries: parcels, sketches and far stripes

## The problem

On 99 real machines the large exact job shipped 1,757 GB, and computed for 226 of its 754 s. A query crossed to each holder about 2.4 times, in float32.
On one machine, stripes of 52,000 rows cost three times as much for each byte of input as larger ones.

## Shipping

| Option | Verdict |
|---|---|
| One offer, claim, parcel and result for a holder. Each tile keeps its own state, so hedging and recovery are as before | Kept |
| One tile for several stripes, merged by the holder | Not built. It must be split whenever a stripe gets another holder |
| A sketch is an ordinary query with a lower floor. Its search stops at the first row that might count, and that query comes again in full | Kept. The kernel's proof is untouched. At 8 bits the lower floors cost 1.4%, and the error of 6 bits 3% more, about what their bytes would save |
| Stop only at a likely row, and score the others | 7 to 12% fewer doubts, but sketched tiles took 4 to 13% longer. Dropped |
| Sketch whenever visits find little | Two simulated fault tests failed, on tiles of 0.75 s. Long tiles now get no sketches, and share no parcel where another holder could take one |
| Skip a holder by the staircase's line | Not built. In the large job 61% of the meetings of a group and a cell keep a pair, and a holder has 500 cells. I expect that it would spare little but the hot fifth of the sketches, about 7 s |
| Near stripes first | 1.5% less CPU and 5% more bytes, in one run. One seed of the simulator's late loss broke its bound, at 1.21x. Added in *Prepare the queries of a parcel once, and visit near stripes first*, and removed in *Visit all stripes after the home in random order again*. Perfect floors would give 13% |

Counted once each, with three stripes a worker and slowed clocks. Messages are offers, claims, tiles, results and their withdrawals.

| Job | `17d5bdc` | Now |
|---|---|---|
| EXACT, 320k x 4M x 256 on 100 workers: messages | 144,000, and unfinished after 150 s | 64,000 |
| Its bytes, over the input | | 3.7. One whole copy for each holder would be over 8 |
| APPROX, 320k x 4M x 64 on 256 workers: messages | 416,000 | 219,000 |
| With questions and answers | 1,128,000 | 680,000 |

The first parcels lost the sieve's margin. Recall only rose, so no test saw it.

## Far stripes

Old and new ran at once on one core of a busy Xeon, on true tiles of the large job (L) and of 320k x 4M x 256 (G). Figures are times over those just before the change.

| Change | Time | Verdict |
|---|---|---|
| Stripes from 8,192 rows take the staircase, if the queries bring floors | 0.19, at 52,000 rows | Kept |
| Only cells that are truly near are met first. That and sampling the cost had read a stripe 1.3 times more | L 0.94 | Kept |
| The tiles fetch the next cell | L 0.98 | Kept |
| Those two, with a sampling that ends at a clear gain, 16 lines for each panel, and a wider unpacking and rotation | L 0.81 | Kept |
| Rounding is bounded by the floor's distance, not by the radii | G 0.89 | Kept |
| A holder's stripes share a space, so a parcel is rotated and grouped once | That was a quarter of L's profile | Kept. One space for all stripes would suit uneven tables badly |
| A panel meets all its queries in turn | 1.02 | Kept, for AMX |
| AMX, with the panels streaming past the queries | L 1.09, and 1.13 with its projections | Dropped. It loads about 10 bytes a cycle from the second-level cache |
| AMX, with the queries streaming past a panel | G 0.81 to 0.85, L 0.96, sentences 0.5 to 0.6 | Kept |
| A basis from the offsets within clusters, and a larger sample | 0.91 to 1.00 | Dropped |
| Other sizes of cells and groups, other rungs, dearer suspects | 0.96 to 1.15 | Dropped |

AMX makes the staircase pay on data that does not prune: whole joins of words, sentences and short noise in one process took 0.72 to 0.81. But its coarser codes made noise
of 768 dims, or with k=100, take 1.6x. So it is favoured only where the rows are many for k and the dims. Eight such joins are then within 3% of `17d5bdc`, or quicker.

Five faults were planted in the new bound. Tests saw each term left out, and the residuals at half, but not at 60%. With sketches that doubt nothing, 13 of 300 simulated seeds failed.

## Whole joins

Eight workers of one thread, in core-nanoseconds for each byte of input, with equal digests. Ranges are of three runs in turn.

| Job | Machine | `17d5bdc` | Now |
|---|---|---|---|
| 320k x 4M x 256 | Four cores of the busy Xeon | 40-45 | 27-33; 36 without AMX |
| | An idle EPYC with only AVX2 | 129-152 | 86-103 |
| 200k x 2.5M x 256, on scratch | The Xeon | 161 | 42 |
| | The EPYC | 366-430 | 127-134 |

On the Xeon the first job ships 1.13 of its input, against 2.35. Its tiles are still a third of its profile. `17d5bdc` ran it on 8 stripes in two copies, which cost less CPU than today's 24.

## Copies split the parcels

On 100 real machines the large job shipped 588 GB, where one parcel for each holder makes 280. It made 387 further copies of its 300 stripes. Those are 90 GB themselves, and a second holder that claims a tile needs all the sketches for it alone.
These are GB for 200k x 2.5M x 256 on 32 local workers, with 96 stripes and blocks of 800. One parcel for each holder would be 1.7 of sketches. The digests are equal.

| Copies | Design | Sketches, counted once | All that was shipped, in each run |
|---|---|---|---|
| Two | Before | 3.30 | 8.80, 8.87, 8.90 |
| | **A sketched tile is offered to one holder, and to others only after a tile's usual time** | 2.10 | 7.61, 7.54, 7.60 |
| One, and 18 to 29 stripes copied for relief | Before | 2.18 | 6.09, 6.01, 6.22 |
| | That head start | | 6.13, 5.78 |
| | And a holder's shared tiles join the parcel of its lone ones | 1.98 | 6.02 |

The last showed no gain of its own, and was dropped. The real run had 2.3 copies of a stripe, so I estimate 450 GB for it. **The goal of 400 also needs fewer copies**, and neither has been measured there.

## A wrong answer, found just before the release

The last promise check found exact joins with a `--where` on base columns that lacked true neighbours, with no fault: 8 of 19 runs of one job on eight workers. I switched off one mechanism at a time.
Without sketches, or without grouping, none of 18 was wrong. Without the shared points or spaces, a third still were.

A holder answers a sketch by stopping at the first row that might pass, and raises that query's floor above all rows. Under a condition, groups meet their near cells before they choose between the staircase and the scanner,
and those that decline forget their rows and start over. The forgotten hit could not be found again, so the owner never sent the true query. Such a search now forgets nothing, and none of 65 runs was wrong.

The property tests had each of the three parts, but always forced the staircase, so no group ever declined it. A test that forces a choice does not test the way back from it. No release has had `--where`.
