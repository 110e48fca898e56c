# What files alone can tell of a table

**Problem.** S3 keys for one prefix may not list the metadata above it. A denial looks the same whether the metadata is there or not,
so a path inside a table gave deleted rows in silence. [The table of marks](managed-folders.md) called that a limit of the contract. An audit
showed that most of it was not: the program knows that it was denied, and most writers' names give them away.

**Decision.** `kTelltales` in `table/listing/folder_marks.h` has each format's names, and where its table would begin. A path is refused if it has such
names and the keys may not list that very table's metadata. If they may, the listing decides, so copies of such files are read.

| Option | Why not |
|---|---|
| Refuse every path under a denial | Keys for one prefix are the usual way to share a bucket, and most such prefixes are plain |
| Refuse every file that has Spark's name | Spark gives plain files the same names, and they are the commonest input |
| Refuse if any folder above is denied | The bucket's top nearly always is |
| An option that declares a folder plain | Permission to list one empty prefix says the same, and stays true |

**Spark.** A plain write gives all its files one UUID. Delta draws one for each file. So several files with no UUID in common are refused. That includes
every table in which a file was rewritten beside its old self. It also includes a plain partition to which several jobs each appended one file: a wrong
refusal is seen and has a remedy, and a wrong row has neither.

**Proof for what stays.** Take a Delta partition with one file, `part-00000-U.c000.snappy.parquet`, whose rows a later version deletes. Take a plain
partition to which Spark wrote the same rows and drew the same U. Both go through Spark's Parquet writer, so the files are equal, footers included. Under
keys for that prefix, every request that the program may make has the same answer in both worlds: the same listing, the same bytes, and a denial for all
else. It must do the same in both, and the plain partition must be read. The same holds for a table's files that were given names of no format, and for
a Delta partition in which two files share a UUID, as after `CONVERT TO DELTA`. deltalake's files stay refused even alone, since their footers name it.

**A lone file's folder is now listed.** Databricks' commits can remove a file of any name, so the marks beside a file matter whatever it is called. That
is one listing of names for each folder, which takes a request for each 1,000 names on S3. Those names mostly show that the folder has no other marks,
which saves the five listings that asked for them.
