# `clean` deleted what a job of an unknown cluster needed

**Found by** an independent test of `clean`, as the remainder of [an earlier fix](clean-missed-queued-readers.md).

**How it showed.** A queued job failed for missing files, if its cluster only read the table, or its `--state` was not mounted.

**Cause.** Only the cluster's records said which versions its jobs read.

**Fix.** A job puts a note in each of nearjoin's tables that it reads (`job/readers`). The name has the version, so
`clean` needs nothing else. A note stops counting only once the records show that its run is over. It keeps one version and none of the later
ones, so a lost cluster cannot stop all cleaning.

**Test.** `test_clean_keeps_the_version_that_an_unknown_cluster_will_read`.

**Cost.** For each Delta input, a listing at acceptance and one at the end. For a result or an index, also a write and a deletion.

**Remainder.** A note that cannot be written refuses no job, since inputs may be read-only. The table then has no trace of that job, and
only `--state` can tell of it (`tests/known_issues/test_unseen_readers.py`). A job without a cluster leaves no note, since nothing would end
one that was killed. It is a reader like any other, and has the retention period.
