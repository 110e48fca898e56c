# One table of marks for managed folders (overruled in part by [what files alone can tell](what-files-alone-can-tell.md))

**Problem.** Four table formats had a guard that looked above a path, and Spark's streams had another that looked only inside it. So a partition of a stream gave
uncommitted rows, and the stream's own refusal advised a glob that did too. Databricks' commit marks, DuckLake and Paimon had no guard. Each new format was a new special case.

**Decision.** `table/listing/folder_marks.h` lists each mark, where it lies, and how its format names data files. `managed_folders` is the one rule. Two formats keep a log
simple enough to read, so their files pass if it says that they count. Any file of the others is refused.

| Option | Why not |
|---|---|
| Ask for every mark in every folder above a path | Twelve marks in place of four, for each folder, and a listing of every named file's folder |
| Refuse any folder with Databricks' marks | Most such folders hold one committed write, and are sound |
| Leave out what Databricks' marks omit | We could not try it against Databricks. A wrong refusal is seen, and a wrong omission is not |
| Refuse every file that a stream's log omits, however it was named | A file that Spark's naming rules out is no failed batch, and the user picked it |
| Trust `iceberg.schema` only from Java's writer | pyarrow keeps the key when it copies a data file, and it keeps the deleted rows too |

**Requests.** The new marks are asked for only beside files that are named as their format names them. What a listing has shown is not asked again, and one table's
paths share their answers. Listings of S3 for a join of 20 partitions with one of Spark's files each, counted in front of MinIO:

| The base is named as | 0.3.0 | Now |
|---|---|---|
| The folder | 15 | 11 |
| A glob of its partitions | 36 | 35 |
| 20 partitions | 400 | 74 |
| 20 files | 360 | 134 |

**A race.** A log that is read after the listing may commit a batch of which the listing has half. So when the rule finds a stream's log above a path, the files are listed again.

**What no mark shows.** The data files of Delta and PyIceberg look like any other. The manual states that as a limit of the contract.
