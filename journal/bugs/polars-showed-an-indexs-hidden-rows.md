# polars showed an index's hidden rows under some paths

**Found by** an independent test of indexes over many nights.

**How it showed.** After a refresh with `--deletion-vectors`, polars 2.2 read 5,000 rows in place of 4,900, if the index's folder had a
space or a letter outside ASCII.

**Cause.** It lies in polars. The log has only relative paths, and deltalake reads the same index rightly.

**Fix.** None is possible in nearjoin, whose own joins are right. The manual names this among the limits of other readers.
