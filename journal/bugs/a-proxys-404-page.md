# A proxy's 404 page erased a result, or failed a job

**Found by** an independent test of clusters under faults of the store.

**How it showed.** A proxy in front of S3 answered with its own 404 page while the server was away. After one such answer
to a HEAD, a job with no queries replaced a `.parquet` result by an empty one without `--allow-empty`, and exited 0. The
same page on a put or a listing failed an accepted job for good, and on a delete it counted as done.

**Cause.** Only a GET asked for an S3 error in the reply. The other calls went by the status.

**Fix.** An object is missing only if the store says `NoSuchKey`. The reply to a HEAD has no body, so a GET confirms its
404. A 404 that has no S3 error is a passing fault of every call.

**Test.** `A404ToAHeadIsJudgedByAGet` and `AProxys404IsAPassingFaultOfEveryCall` in `tests/store/s3_faults_test.cc`. Three
tests there that script each reply got one more reply for each HEAD of a missing object.

**Cost.** Asking about a missing object takes two requests, not one. A small join into MinIO on loopback took 0.51, 0.42
and 0.44 s against 0.53, 0.47 and 0.45 s before, with equal digests, on three cores of a busy machine. An endpoint that
is no S3 server and answers 404 now gives exit code 4 after `--patience`, not 3.
