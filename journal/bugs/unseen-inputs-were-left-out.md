# Files and logs that could not be seen counted as absent

**Found by** independent tests of the store.

**How it showed.** A glob lost a link whose share was gone, a folder beside an object of its name, and a file after three denials.
A nested volume was lost too. With `--serve` on one Delta partition, deleted rows were joined.

**Cause.** Each look had two outcomes. A denied key with nothing below it passed for a folder, an equal inode number for a circle,
and any lasting error about a log for no log.

**Fix.** A denial stands unless a listing settles it. Circles go by real paths. Logs are looked for beyond the served roots, and
one that is there but unreadable refuses the job. Keys may be limited to the input's folder, so on S3 a denied log counts as absent, but only
after five denials between which the store answers about the input. A longer denial of the log alone cannot be told from such a policy.

**Test.** `tests/e2e/s3/test_s3_unclear_answers.py` and `tests/e2e/inputs/test_input_paths.py`. The nested volume needs FUSE, and has no test here.

**Cost.** One more listing for each S3 file that a path or a glob's first wildcard names. Four looks for each local folder with files. With limited
keys, ten requests in place of one for each denied look. None of this was timed.
