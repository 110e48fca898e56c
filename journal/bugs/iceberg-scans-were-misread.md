# Iceberg scans were misread

**Found by** an independent test of Iceberg inputs.

**How it showed.** A catalog that plans gave its latest snapshot. A filter's column became the vectors. Incremental scans changed their row
numbers, or lacked snapshots that were not loaded. Partitions of doubles or `b"true"` changed. A float's bound skipped a file.

**Cause.** The scan had no snapshot id. PyIceberg iterates a set, rounds doubles, and compares a float32 with a double.

**Fix.** The snapshot is pinned, files are sorted, doubles are decoded again, and only the program tests floats. Bytes are never
parsed. An unclear default column and a partial history are refused.

**Test.** `test_a_catalog_that_plans_scans_gives_the_snapshot_that_was_loaded` and the five after it.

**Cost.** A filter on floats skips files by their footers, not their manifests. Manifests with double partitions are read twice. Not timed.
