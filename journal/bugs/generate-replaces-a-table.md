# `generate` replaced a user's table

**Found by** an independent test of the manual.

**How it showed.** The README's `nearjoin generate --out data` overwrote `data/base/part-00000.parquet`, a common name, and exited 0.

**Cause.** It took any file with a name that it would write for its own.

**Fix.** A generated file has a hash of its rows in its metadata, and is replaced only while it has those rows and no further column. A file without the hash is replaced only by
equal rows. Every file is checked before any is written. A plain mark came first, and an independent test showed that pyarrow keeps it on a file with other vectors.

**Test.** `test_generate_replaces_only_its_own_files`.

**Cost.** Each file that is replaced is read first. To generate other rows over an earlier version's, delete them by hand.
