# A table's first job could be neither committed nor withdrawn (overruled by [the verdict](../verdict.md))

**Found by** an independent test of the fixes to commits.

**How it showed.** The store refused entry 0 for a while, and a part was lost meanwhile. The job and its `cancel` then
waited until some other job made the table.

**Cause.** A job that has begun its entry fails only once another entry has that version. Entry 0 needs a protocol and
metadata, so none was written.

**Fix.** It is written, with a layout that any later job may replace. Its one column is none of a result's, since a table
with the job's own columns would read as an empty result.

**Test.** `test_a_first_job_that_began_its_entry_can_be_cancelled`.

**Cost.** Earlier releases refuse to write such a table until a job has committed to it.
