# Many adjacent invalid rows passed `--memory`

**Found by** an independent test of the bound on memory.

**How it showed.** Under `--invalid skip`, 700,000 missing vectors of 3 dims took 339 MiB under `--memory 300M`.

**Cause.** A read kept a map entry, a record with the file's path and a line of JSON for each invalid row.

**Fix.** Invalid rows share their causes, and are handed on one by one. Their list is stored whenever it reaches 2 MiB.

**Test.** `test_many_adjacent_invalid_rows_are_skipped_and_listed`, in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** The folder `skipped_list` may have more files. Their names are still in the order of the rows.
