# A self-join read two versions of its one table

**Found by** an independent test of joins beside a busy writer, in 2 of 191 joins.

**How it showed.** `query_version` and `base_version` differed, so the rows were right for neither. In a folder whose ids are positions, a new file
shifted one side's ids, and rows matched themselves under `--exclude-self`.

**Cause.** Each input was listed by itself. Only `dedup` shared a listing.

**Fix.** `table::ListTables` lists all inputs of a job together, `--exclude` and an index's base included. A path that comes twice is listed once. Where
other paths overlap, as a folder does with a link to it, a glob in it or one of its partitions, the earlier table's listing says which files they have in
common. A Delta table under another name is read at the same version. Listing again until both agree was rejected, since it need never end.

**Test.** `tests/table/one_moment_test.cc`, whose writer commits after every listing.

**Cost.** None: a self-join makes half the listings. Two mounts of one folder are recognised only if each table has one path.
