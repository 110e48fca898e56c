# The manual's backup on S3 failed the unfinished jobs that read an index

**Found by** an independent test of the manual's backup steps.

**How it showed.** After a restore by boto3's default `copy`, a queued join through an index failed for a changed file. No rows were harmed, and a new join worked.

**Cause.** That copies a large object in parts, which gives it another ETag, and a plan knows the index's files by those.

**Fix.** The step in the manual was incomplete, and now says to copy each object in one request. The independent test's control did that, and passed. The project has no test of it.
