# Checks had become weaker

**Found by** an independent reading of what changed in the tests between 0.3.0 and 0.4.0.

**Cause.** Most were loosened along with a change that they did not concern, or to end a race in the test.

| Check | What had happened | Now |
|---|---|---|
| An undisturbed reference job | Its limit went from 60 to 600 s for one large trial | 60 s. Only trials at scale have 600 |
| Seed 78593 | It would have tested something else after any new draw | It fails if its draws change. Plain pinning drew a job without the fault, so it keeps the later draws. It fails with the old reference |
| A graceful stop | None met an elevator | Two tests: with parked tiles, and in the text job, where half wait with their owners |
| The simulator's mixes | Jobs on a quarter took the place of others | Twice the seeds, for 420 core-seconds more |
| The fault run | It never calibrated on a quarter on S3 | Seed 1 does |
| A killed worker with Iceberg inputs | All scoring could be over | Most blocks wait behind held parts, and a stripe with one copy must be loaded again |
| Jobs side by side | The long job's pairs were erased | It has real blocks left. A second one is long only by its pace |
| A job that `clean` gave up | Any exit code but 0 | 5 |
| Pinned APPROX digests | Pinned anew with no check of the rows | Their recall is checked by brute force. It is 0.90, where 0.8 is asked |
| ThreadSanitizer | Two suppressions hid any read of an array that another thread frees | Both are gone |

**ThreadSanitizer.** Tiles whose queries lie together in a parked piece got slices of it, and the last slice freed it inside Arrow, whose counts are not instrumented. A slice now holds its piece, for one more allocation.
Five joins on three workers gave six reports before, and none in two runs after. `make sanitize` as a whole was not run again.

## What they showed, and is open

- **Seed 6378 of `dcf2c93d`.** One worker was about ten times slower. Every pass gave it a full share of stripes with one copy, and the first copy for relief came after 25 s.
  Six such workers take 34 to 45 s where the five sound ones take 12 to 18. See `KnownIssueEveryPassWaitsAnewForOneSlowWorker`.
- **Blocks of the text job stand still for so long that they count as late,** and second workers do them too: seven in one graceful stop of eight, six of them with owners that stayed.
  In one stop of forty, a tile was also sent again after 1.5 s with a stopping holder that still took part. So that test counts only the blocks and tiles of workers that have gone, while the other allows neither.
  See `KnownIssueAnUndisturbedTextJobOrdersCopiesAndLeavesItsOldestBlockStanding`.
