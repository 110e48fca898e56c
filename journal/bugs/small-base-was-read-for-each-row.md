# Three seeds with a slow store did not end in time

**Found by** searches of 100,000 simulator seeds: 55764 and 91662 at 06230792, and 16011 at 2475b0b.

## A row group was read once for each of its rows (55764, 16011)

**Cause.** The planner gave each reading thread four chunks, however small the base. 150 rows in one row group became 150 chunks, and each read the whole group.

**Fix.** A chunk has at least an eighth of the rows between two cuts of the files, or of 1 MiB if that is less. So only chunks under 128 KiB grow.
Stripes that are made of chunks still get four each. The simulator no longer speeds up the store for any seed.

**Test.** `SlowStoreTest.ManyReadersDoNotEachReadTheOnlyRowGroup`.

**What remains.** Memory still bounds a chunk. If that makes it far smaller than a page, the page is read for each chunk, since no worker has room to keep it.
`tests/known_issues/test_pages_that_do_not_fit.py` shows it.

## One refused request began a whole admission anew (91662)

**Cause.** This was a fault of the simulator. Its store failed a call at the first "slow down", where the real client tries twelve times. Two admissions and a clean-up, of dozens of calls
each, began again and again, and kept the store full.

**Fix.** The simulated client takes its attempts and pauses from the real one's, in `store/s3_pauses.h`. The store's limits and the time that jobs have are the same.

**Test.** `SlowStoreTest.ARefusedRequestDoesNotBeginItsAdmissionAnew`.
