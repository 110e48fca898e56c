# A self-join read two versions of its one table

**Found by** an independent test of joins beside a busy writer, in 2 of 191 joins.

**How it showed.** `query_version` and `base_version` differed, so the rows were right for neither. In a folder whose ids are positions, a new file
shifted one side's ids, and rows matched themselves under `--exclude-self`.

**Cause.** Each input was listed by itself. Only `dedup` shared a listing.

**Fix.** `table::ListTables` lists all inputs of a job together, `--exclude` and an index's base included. A path that comes twice is listed once. Where
other paths overlap, as a folder does with a link to it, a glob in it or one of its partitions, the earlier table's listing says which files they have in
common. A Delta table under another name is read at the same version. Listing again until both agree was rejected, since it need never end.

**A regression.** An independent test noticed that every path was compared with every other. With 10,000 folders on each side, a job took over 25 s to
open its tables. Overlapping roots are now looked up in a sorted map, and it takes 11.9 s, against 10.9 s in 0.4.0 on the same busy machine. Globs that
share a root are still compared in pairs, as each of them also lists that root.

**Test.** `tests/table/one_moment_test.cc`, whose writer commits after every listing.

**Cost.** None: a self-join makes half the listings. Two mounts of one folder are recognised only if each table has one path.
