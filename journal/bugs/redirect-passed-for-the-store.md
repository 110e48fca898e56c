# A proxy's page passed for the store's answer

**Found by** independent tests of the store.

**How it showed.** A job was committed with no result, or an earlier job replaced a later one's file.

**Cause.** Curl followed a redirect to a page with an ETag. The footer's look and the upload's look at the old file could also disagree.

**Fix.** Redirects are passing faults, unless they name a region. A web page confirms no put or delete. The footer must be of the version
that was there before the upload began.

**Test.** `tests/e2e/s3/test_s3_unclear_answers.py`.

**Cost.** One more look at each commit of a file. Servers that rely on redirects no longer work.
