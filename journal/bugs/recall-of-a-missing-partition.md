# `recall` gave 1.0 for a night that the exact table lacked

**Found by** an independent test of the operator's tools.

**How it showed.** With a `--partition` that no job had written, `recall` gave 1.0 and `digest` a hash of zeros, so a
nightly gate passed. Without `--partition`, a pair of any night counted for all, and parts added up to a recall over 1.
`digest --queries` called a sound deduplication wrong.

**Cause.** A partition with no files looked like one with no rows. A pair's hash has only its two ids. A deduplication's
`keep` was taken for a rank.

**Fix.** `recall` and `digest` refuse a partition that has no files and that the log knows no job of. `recall` asks for `--partition`
if either table has several. `digest` refuses `--queries` for a deduplication.

**Test.** `test_a_partition_that_no_job_wrote_passes_no_check` and its two neighbours in
`tests/e2e/checks/test_verdicts.py`.

**Cost.** None.

**A second test** found a recall of 1 for a partition that a Delta writer had dropped. One without files now counts only if its job left no rows, or the log has lost its report. A third found the same for a whole table.

**A third** saw `digest --queries` call a result wrong after a file was added to its queries. Like `verify`, it now compares
them with the job's record first, and exits with 3. See `test_digest_tells_changed_queries_from_wrong_ranks`.
