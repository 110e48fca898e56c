# A commit of Databricks was held against the wrong files

**Found by** an independent test of connectors. The marks were written by hand, since Databricks cannot be run here.

**How it showed.** A glob joined a file that a commit had removed, if another writer had named it. A sound partitioned table was refused from its second
overwrite on, where 0.3.0 read it. A lone file of a Spark stream with an empty log was not checked.

**Cause.** The log was asked only about Databricks' own names, but about those in all folders below it. Each folder has its own commits.

**Fix.** It speaks of every file in its own folder, and of no other. So [the marks beside a lone file are listed](../what-files-alone-can-tell.md), which also shows an
empty log of a stream.

**Test.** `test_databricks_replaces_the_files_of_any_writer` and the two after it, in `tests/e2e/inputs/test_managed_folders.py`.

**A regression.** An independent test of this fix found that it listed and held all of a named file's neighbours. `test_no_neighbour_of_a_named_file_is_listed`
shows the cure.

**Cost.** One listing of marks for each folder with a named file. On a disk that passes over all its names, as `ls -f` does, and keeps none. Beside 400,000
files a join took 0.76, 0.58 and 0.55 s, against 0.18, 0.24 and 0.28 s in 0.4.0. No less will do, since a commit's name cannot be guessed.
