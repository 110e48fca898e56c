# A cluster that ended with its job left a copy of the result

**Found by** an independent test of the launchers.

**Cause.** The leader answered before it deleted a `.parquet` output's parts, and the launcher then stopped it.

**Fix.** The parts go first, and again once the workers have left the job.

**Test.** `test_the_parts_of_a_file_are_gone_when_the_client_hears`.

**Cost.** The answer waits for the deletion: at most 5 s after a commit, and 1 s otherwise. A slower store can still be left with parts.
