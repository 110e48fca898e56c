# A Delta partition passed for plain files under keys for it alone (partly open)

**Found by** an independent test of listings and keys.

**How it showed.** With S3 keys for `items/shop=1` alone, its deleted rows were joined.

**Cause.** A denied listing of the log counts as no log, since keys for a plain folder get the same answer.

**Fix.** If the input is a `KEY=VALUE` folder and that listing is denied, two other signs refuse it. One is that the log's first entry or `_last_checkpoint` can be read.
The other is a file with deltalake's form of name, whose footer names a writer in Rust. Spark gives plain files such names, and other tools use those writers, so both must hold.
A copy of such files is refused too, until the keys may list the place of the log.

**Test.** `tests/e2e/s3/test_s3_denied_logs.py`.

**Cost.** One more listing for such a folder. If it is denied, about fourteen small requests.

**Left.** We know of nothing in a name or footer that tells Spark's Delta files from its plain ones. To refuse both would break sound jobs.
`tests/known_issues/test_unseen_log.py` shows it.
