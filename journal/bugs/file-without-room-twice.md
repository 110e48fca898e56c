# A `.parquet` result that fitted its disk only once waited for ever

**Found by** an independent test of clusters under faults of the store.

**How it showed.** With a result of 30 MB on a disk of 45 MB, the job stayed at "No space left on device".

**Cause.** The parts lie beside the file until it is whole, and every full disk counted as a passing fault.

**Fix.** The fault now says how much the file needs. If the whole disk is too small for the old file, the parts and the new
one, a cluster's job fails and frees its parts. Otherwise it waits for room, and lets others pass. Deleting parts while they are
joined would need less room, but a crash would then lose a result that was decided.

**Test.** `test_a_parquet_file_whose_disk_is_too_small_for_it_twice_fails` and `test_a_parquet_file_waits_for_room_that_can_be_freed`
in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** None.
