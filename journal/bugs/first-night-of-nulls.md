# DuckDB could not read the files of nights that began with a column of nulls

**Found by** an independent test of a week of nights.

**How it showed.** Without `union_by_name`, DuckDB did not find the column in what `files` listed.

**Cause.** A column with no type is left out of the files, since any type there would break Delta's readers once the column gets its own.

**Fix.** The log tags such files. The commit that gives the column its type copies them, with nulls of that type. So does a night of nulls that commits second, with its own.
Copies of [other tools' files](null-column-after-compaction.md) get those nulls too. Partitions that never carried the column stay as they are. So do the untagged files of earlier
releases, and any that is lost or damaged.

A commit also failed if a later version had dropped the file to copy, and `clean --retention 0s` had deleted it. It now reads the log again.

**Tests.** `test_nights_that_carry_the_same_columns_have_files_of_one_schema` and the two after it, and `AFileThatIsReplacedAndCleanedUpMeanwhileFailsNoCommit`.

**Cost.** That one commit passes the nights of nulls through the leader, [within bounds](copies-were-committed-unread.md). An earlier measure of such a copy gave about 30 MB/s. The copies take room until `clean` frees their sources.
