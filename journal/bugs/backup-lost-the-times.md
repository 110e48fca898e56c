# The manual's backup failed the jobs that were reading an index

**Found by** an independent test of backup and restore.

**How it showed.** A refresh, or a join through an index, was unfinished at the backup. After the restore it failed, as an index
file "was changed or deleted". No row was harmed.

**Cause.** A plan knows an index's files by size and modification time. The manual's `tar` used its default format, which cuts
times to whole seconds.

**Fix.** The commands use the POSIX format. The page now also says that a restored input counts as changed, as it always did.

**Test.** `test_queued_jobs_go_on_with_a_restored_index` runs the page's commands, and failed before. Copies on S3 are untested.
