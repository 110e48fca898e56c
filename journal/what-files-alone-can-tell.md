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
| Refuse several files of Spark's with no UUID in common | Built and removed. Delta draws one for each file, but so does a plain job that appends one file each night. It also missed a table named as several paths |
| Refuse if any folder above is denied | The bucket's top nearly always is |
| An option that declares a folder plain | Permission to list one empty prefix says the same, and stays true |

**Spark.** Only names that prove a table are refused, and Spark's prove none. Each file is judged by itself, so it is no matter how paths divide them.

**Proof for what stays.** Take a Delta partition with one file, `part-00000-U.c000.snappy.parquet`, whose rows a later version deletes. Take a plain
partition to which Spark wrote the same rows and drew the same U. Both go through Spark's Parquet writer, so the files are equal, footers included. Under
keys for that prefix, every request that the program may make has the same answer in both worlds: the same listing, the same bytes, and a denial for all
else. It must do the same in both, and the plain partition must be read. The same holds for any number of files: let one plain job append each, with the same task's number and UUID.
It also holds for files that were given names of no format. deltalake's files stay refused even alone, since their footers name it. One footer is read
for each UUID in a name that deltalake could have given.

**The marks beside a lone file.** Databricks' commits can remove a file of any name, so they matter whatever it is called. Only names with a mark's first
letter are asked for: one request on S3, and on a disk one pass over the folder that keeps no others. Listing all names was tried first. Beside 700,000
files it took 10.9 s for 0.2 s, and did not fit in 140 MiB. A policy may allow a folder's prefix and no longer one, so after a denial both are tried.
