# `clean` deleted what a queued job needed

**Found by** independent tests of `clean`.

**Cause.** Without `--state` it knew no queue. And only the files' times, which a restore changes, protected the version that a refresh had pinned.

**Fix.** A cluster's commit notes its `--state`, and `clean` reads the queues that the last 100 entries name. That also covers a mistyped `--state`. A refresh's pinned version counts as read.

**Test.** `test_clean_finds_the_queue_of_the_tables_cluster`. The restored index has no test here yet.

**Cost.** `clean` reads up to 100 entries twice, and fails if it may not read such a queue.

**Remainder.** This did not find a cluster that only reads the table, or whose records are out of sight. [Notes in the table](clean-missed-unknown-clusters.md) do.
