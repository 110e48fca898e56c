# A damaged part was committed

**Found by** independent tests that flipped a bit in the store.

**How it showed.** A table got the damaged part, and a `.parquet` job failed.

**Cause.** Only the parts' sizes were checked before the decision.

**Fix.** The leader checks a join's parts against their checksums, and has damaged ones made again. Putting one file together gets a second try, for a damaged download.

**Test.** `test_a_damaged_part_is_made_again`.

**Cost.** The leader reads the parts of one file twice, and up to 1 GiB of a table's. Below are alternate runs for 10 million result rows on a local disk of a busy machine.
All digests were equal. The later program has other fixes too, and S3 was not timed.

| Output | Seconds before (CPU) | After |
|---|---|---|
| A table | 0.71, 0.78, 0.79 (1.95, 2.02, 2.03) | 0.78, 0.70, 0.84 (2.17, 1.98, 2.16) |
| One file | 0.82, 1.03, 0.94 (2.03, 2.30, 2.10) | 0.91, 0.88, 0.95 (2.15, 2.13, 2.27) |

Among 1,000 simulated workers the check takes the leader at least 50 s. There, tiny parts are timed as the large ones that they stand for, so the bound does not apply.
The report first counted that as scoring, which failed the test of a late silent quarter. It now counts as committing, and the job is no quicker.

**Remainder.** An index, and a table's parts past that bound, are checked only by their readers. The workers would have to share that reading.
