# Deleted rows were joined if the keys could not see the metadata

**Found by** an audit of the limits that the manual allowed.

**How it showed.** Under keys for `table/data/` alone, a join read every file of a PyIceberg table, deleted ones too. So it did in a Delta partition from
Spark, even if a glob had shown the name `_delta_log`.

**Cause.** A denial counted as "no mark", except for deltalake's files.

**Fix.** Under a denial, [the files' names decide](../what-files-alone-can-tell.md). That entry has the proof for what stays.

**Test.** `test_names_tell_a_table_only_if_its_metadata_is_denied` and its neighbours in `tests/e2e/s3/test_s3_denied_logs.py`. The test that PyIceberg's
deleted rows are joined now demands a refusal.

**A regression.** The first fix also refused several files of Spark's with no UUID in common. An independent test showed that nightly appends to a plain
folder look just so. That rule is gone, and `test_plain_files_of_several_spark_jobs_are_joined` replaces the test that demanded it.

**Cost.** Under such keys, one more footer is read for each write whose names could be deltalake's.
