# A Delta partition passed for plain files under keys for it alone (partly open)

**Found by** an independent test of listings and keys.

**How it showed.** With S3 keys for `items/shop=1` alone, its deleted rows were joined.

**Cause.** A denied listing of the log counts as no log, since keys for a plain folder get the same answer.

**Fix.** If the input is a `KEY=VALUE` folder and that listing is denied, two other signs refuse it. One is that the log's first entry or `_last_checkpoint` can be read.
The other is a file with deltalake's form of name, whose footer names a writer in Rust. Spark gives plain files such names, and other tools use those writers, so both must hold.
A copy of such files is refused too, until the keys may list the place of the log.

**Test.** `tests/e2e/s3/test_s3_denied_logs.py`.

**Cost.** One more listing for such a folder. If it is denied, about fourteen small requests.

**Left.** Spark's files, under keys that may neither list nor read the log. `tests/known_issues/test_unseen_log.py` shows it.

No check can tell them from plain files. `CONVERT TO DELTA` and a delete by deletion vector change no data file, and add only objects outside the partition. So a plain
partition and one with deleted rows can give such keys the same answer to every request. That test and `test_a_partition_of_plain_files_is_joined` are such a pair.
The same holds for plain files that deltalake converted, and for the files of an Iceberg or Hudi table whose metadata is denied.

The only sound rule would refuse every input unless its keys may list the place of a log in each folder above it, up to the bucket. That would refuse all keys that are
limited to a prefix, so we did not take it.
