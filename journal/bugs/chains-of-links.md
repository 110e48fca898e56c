# A chain of links led through a Delta table

**Found by** an independent test of the connectors.

**How it showed.** With `latest -> table/p=a -> ../cold`, a join of `latest` had the partition's old and deleted rows.

**Cause.** Only the first and the last path of a chain were checked for a table above them.

**Fix.** `PathsAlongLinks` gives every path on the way, for a table's root and for each linked file.

**Test.** `test_a_chain_of_links_leads_through_no_delta_table`.

**Cost.** A few more `lstat` calls for each linked file, when it is listed.

**Left as it is.** Two hard links count as two files, as two copies do. Tools that save space link equal files of different
partitions, and volumes on one share repeat inode numbers, so a refusal would stop sound jobs. A glob or a partition within
a Spark stream's folder takes all its files: that is the way to ask for them. The manual now states both.
