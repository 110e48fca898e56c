# A part that was damaged after the outcome was committed

**Found by** an independent test that killed jobs at each write.

**How it showed.** A job was killed after its outcome, a bit flipped in a part, and the rerun exited with 0 on a table that could not
be read. A `.parquet` job stayed unknown for good.

**Cause.** Only the scheduler read parts back, against a sum in each receipt. An outcome has no receipts, and its publisher compared sizes.

**Fix.** Each part has its CRC-32. Whoever offers or publishes parts has read them back, and a job with damaged ones goes back to its
workers. If that fails, it is withdrawn. An outcome of 0.3.0 or 0.4.0 is checked by its Parquet files' seals. See [the design](../one-ending.md).

Two siblings were found by an independent test of that fix. An Iceberg offer had no checksums, and Python compared sizes, so readers got
wrong rows in silence. Python now reads back an offer's parts, unless the offer was made during the same call, and refuses damage. And an
index's companions from 0.4.0 were trusted, having no checksum in the outcome. They are now made again. A `wait` for an Iceberg job
therefore reads the whole result once. See `test_iceberg_retries.py` and `test_a_companion_without_a_checksum_is_made_again`.

**Tests.** `test_a_rerun_makes_a_damaged_part_again` and its neighbours in `test_interrupted_commits.py`, and `FindsPartsThatAreNotReadBack`.

**Cost.** None on a first try. After a restart between the outcome and the commit, one node reads the whole result.
