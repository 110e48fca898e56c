# Links doubled a file's rows, or brought back a Delta table's deleted rows

**Found by** an independent test of the input connectors.

**How it showed.** With `latest -> 2027-01-04` in the named folder, every neighbour came twice. A folder that held a link
to a Delta table's partition gave its deleted rows. Both exited 0.

**Cause.** `table/listing` compared paths as they were spelt, and followed the links of the named folder only.

**Fix.** Every listed file is followed to its real path. Two names for one file are refused, and so is a file whose real
folder lies in a managed table.

**Test.** The two tests of links in `tests/e2e/inputs/test_input_paths.py`.

**Cost.** One `realpath` for each plain local file, on the listing's threads. Nothing on S3.
