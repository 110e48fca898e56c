# A retry of a job for a linked file replaced a later result

**Found by** independent tests of endings, and of clients' records under faults.

**How it showed.** A killed job had a link as `--out`, and a later job committed. The retry exited with 0 and replaced
that result if it named the file itself, if the folder had moved, or if one try had come while the share was away.

**Cause.** The records lay beside the link, and the marker beside the file. A marker that was not seen counted as proof
that the job was over.

**Fix.** [The records lie beside the file](../who-a-job-is.md), and those of earlier releases are moved there. Only the
footer lets a named plan go. A retry by any spelling is the same job, for tables and on a cluster too, where it was refused.

**Test.** The first four in `tests/e2e/outputs/test_retries.py`.

**Cost.** One listing for each `.parquet` job without a cluster.
