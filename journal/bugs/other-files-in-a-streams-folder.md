# Files that others added to a Spark stream's folder were left out

**Found by** an independent test of [reading such a folder by its log](uncommitted-files-of-a-stream.md). No release had it.

**How it showed.** A partition that pyarrow or DuckDB added, or the files of a batch job of Spark's, were missing from the join, with exit code 0.

**Cause.** Any name that began with `part-` counted as one of the stream's failed batches.

**Fix.** Only a name with Spark's padded number and UUID does, and only if the folder has no `_SUCCESS`. A batch job leaves that mark, and a stream's `ManifestFileCommitProtocol` never does.
Otherwise the job is refused, and the hint says how to read every file.

**Tests.** `test_a_streams_folder_that_others_changed_is_refused` and `test_a_batch_jobs_files_in_a_streams_folder_are_not_left_out` failed before.

**Cost.** None on the path of rows.

**That was still a guess.** A batch job can be told to leave no mark, and its file then differs in nothing from a failed batch's. To refuse both seemed to stop every job on a
running stream, but only because users had no way to say which they meant. Now any file that the log omits is refused, and the path `FOLDER/_spark_metadata` asks for just the committed ones.
