# Read errors stalled the check of a job's parts

**Found by** an independent test of [that check](damaged-parts-were-committed.md).

**How it showed.** With EIO on 5% of the reads, an index build of 4 s had not ended after 100 s. A part that always gave EIO was waited for
without end.

**Cause.** One failed read started its whole lot over, and each counted as a passing fault of the share.

**Fix.** On a file system, a read that fails at once is tried eight times. Once a lot has failed for 30 s, a part that still fails between two
good reads of the job's marker counts as damaged, and is made again.

**Tests.** `UnreadablePartsTest`.

**Cost.** None without errors. An object on S3 that always fails is still waited for, since that looks like a throttled prefix.

## The other read-backs

An independent test of this fix found both mistakes again.

| Where | Fix | Test |
|---|---|---|
| One failed read discarded a whole `.parquet` result | Each read is tried eight times | `test_a_failed_read_does_not_discard_that_file` |
| An unreadable copy of a partition was taken up by every try | The fourth try writes it again | `ACopyWhoseReadsKeepFailingIsMadeAgain` |
