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

## Every part

**Found by** the author of that fix, and by an independent test that damaged a part's leading `PAR1`. An index, a table's parts past the first GiB, and bytes that no
checksum within the file covers were still committed.

**Fix.** A receipt has one sum over the CRC-32 of each whole file, companions included. The leader cuts the parts into lots of about eight, and reads them until none is left.
Workers relieve it of the lots that they find sound, within the bound on store calls. Only the leader calls a part damaged, and it waits for no worker.
A damaged manifest or lists are replaced only by the bytes that they had, as their content or their checksum proves. Otherwise the job fails.

| Not chosen | Why |
|---|---|
| The store's own checksum | A file system has none, and S3's is of the upload, not of what a read gets |
| A writer that reads its part back at once | It misses damage during the rest of the job |
| A last step in the plan | Its receipts would have to be revoked and inherited with those that they vouch for |

**Tests.** `tests/e2e/outputs/test_damaged_parts.py` and `PartChecksTest`.

**Cost.** The whole result or index is read once more. Below are alternate runs on a local disk of a very busy machine. All files were equal, and S3 was not timed.

| Output | Seconds before (CPU) | After |
|---|---|---|
| An index of 304 MiB | 0.89, 0.99, 1.06 (1.31, 1.55, 1.53) | 1.79, 1.19, 1.38 (2.59, 2.07, 2.03) |
| A table of 93 MiB | 1.46, 1.14, 0.92 (1.42, 1.29, 1.44) | 1.12, 1.06, 1.20 (1.17, 1.36, 1.53) |

Damage after that read is damage to a stored table, which its readers find.
