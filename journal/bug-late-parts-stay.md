# The late parts of a job without a cluster stay after its output is moved away (open)

**Found by** an independent test of [the fix for such parts](bug-late-parts-were-strangers.md).

**How it shows.** The job goes on writing parts under the old name, and then fails. Later jobs work, but `clean` keeps those
parts whatever the retention, and calls the job unfinished. A cluster's parts go if `clean` is given `--state`.

**Cause.** The records of a job without a cluster lie in its output, and went with it.

**Why it is open.** A job with no record may be another cluster's, and may still publish. In doubt, `clean` keeps the files.

**Test.** `test_clean_frees_parts_that_came_after_their_output_was_moved_away`, in `tests/known_issues`.
