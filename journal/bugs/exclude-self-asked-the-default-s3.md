# `exclude_self` asked the default S3, and skipped its guard

**Found by** an independent test of Iceberg inputs.

**How it showed.** The row numbers of an Iceberg table were compared with another table's ids.

**Cause.** The look lacked the catalog's settings, and a table that could not be opened was taken to have ids.

**Fix.** Each table is opened with its own settings, also if only its files are on S3. If that fails, the job names its id column,
and so is refused if there is none.

**Test.** `test_exclude_self_looks_at_files_in_the_catalogs_s3`, `test_a_table_that_only_the_cluster_reads_is_not_taken_to_have_ids`.

**Cost.** One `explain` for each stored table, where there was one for both. Not timed.
