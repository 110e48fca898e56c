# Passing faults of the store counted as lasting

**Found by** independent tests of the store.

**How it showed.** Jobs failed on EIO under `--serve`, a late mount, a bucket's quota, or a lost reply to the probe. A download from
another region was called damaged, and one of a whole object never resumed.

**Cause.** `FollowLinks` hid every error, and left a link to nothing unresolved. A retry of the probe met its own new ETag. `Get` kept the first
reply's body.

**Fix.** `FollowLinks` throws passing faults, roots follow links to nothing, a quota passes, and the probe starts anew. `Get` keeps one reply,
and goes on by ranges.

**Test.** `tests/e2e/s3/test_s3_unclear_answers.py`, `tests/e2e/inputs/test_input_paths.py` and `tests/store/s3_faults_test.cc`. EIO has no test here.

**Cost.** None while the store is sound.
