# `generate` replaced a user's table

**Found by** an independent test of the manual.

**How it showed.** The README's `nearjoin generate --out data` overwrote `data/base/part-00000.parquet`, a common name, and exited 0.

**Cause.** It took any file with a name that it would write for its own.

**Fix.** A generated file has a mark in its metadata. Only a file with that mark and no further column is replaced. Every file is checked before any is written.

**Test.** `test_generate_replaces_only_its_own_files`.

**Cost.** A footer is read for each file that is replaced. Files that an earlier version generated have no mark, so they must be deleted by hand.
