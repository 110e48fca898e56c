# Parquet footers passed `--memory`

**Found by** an independent test of the bound on memory.

**How it showed.** A file with 300 unread columns and 500 row groups took 329 MiB under `--memory 200M`. So did 200
smaller files, 233 MiB. Putting 500 parts of 300 columns together as one `.parquet` file passed it too.

**Cause.** Arrow parses a footer whole, into about ten times its size. Every read did so, and planning for 48 files at
once. The footer of a `.parquet` output was built whole in that form, and read whole by the next job.

**Fix.** `FooterFrame` finds the row groups in a footer's bytes. A reader parses 128 kB of them at a time, and reads all
its columns there before it moves on. The plan counts the footer's bytes. An output's footer is written a few parts at a
time, and its notes are read without its row groups.

**Test.** `test_footers_of_many_columns_and_row_groups` and `test_many_wide_parts_become_one_file_and_replace_another`,
in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** Beyond 2 MiB of footer, an output's parts are opened twice. Under `--memory 200M` on a busy machine, a join of
100 files with 1 MB footers took 6.6 and 7.7 s, against 3.4 and 5.3 s, since they are opened a few at a time. One file
with a footer of 15 MB took 2.1 s twice, against 2.6 s.
