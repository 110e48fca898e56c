# `clean` deleted the marker of a job that was being accepted

**Found by** independent tests of `clean`.

**How it showed.** With `--retention 0s`, a job without a cluster lost its marker, and its retry replaced a later result.
On a slow store, each try lost its probe, so no job was ever accepted.

**Cause.** A file without a plan counted as dead once it was older than the retention.

**Fix.** It goes [only on proof](../who-a-job-is.md): its id is taken, a later job has replaced the rows, or it is a week old.

**Test.** `test_clean_spares_a_job_that_is_being_accepted`.

**Cost.** Until then, `clean` lists a dead draft as unfinished.
