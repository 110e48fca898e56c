# Deleted rows, compressed batches and uploads passed `--memory`

**Found by** an independent test of `--memory`.

**How it showed.** With 12 million position deletes under 200 MiB, `--use-dims` on a compressed Arrow file under 256
MiB, and a `.parquet` result on S3 under 128 MiB.

**Cause.** Each read held 8 bytes for every deleted row of its file, and all the compressed batches of its range. An
upload held up to eight parts, whatever the memory.

**Fix.** Deleted rows stay a bitmap, also those of deletion vectors (`delta/row_set`). An Arrow file is read in all its
columns 8 MiB at a time, or 40 MiB on S3, and earlier batches are dropped. An upload takes a further buffer only while
the process has room for eight.

**Test.** `test_a_long_file_with_most_rows_deleted_keeps_to_the_memory`, `test_the_first_dims_of_compressed_batches` and
`test_the_upload_of_one_large_file`.

**Cost.** A process that is nearly full uploads one part at a time.
