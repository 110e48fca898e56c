# A filter that kept the longer rows passed `--memory`

**Found by** an independent test of the bound on memory.

**How it showed.** `--base-where` ruled out nine row groups in ten, and the rest had 3 kB of carried text. The join took
369 MiB under `--memory 200M`.

**Cause.** The mean size of a row included the row groups that are never read.

**Fix.** A file's survey leaves them out.

**Test.** `test_a_filter_keeps_the_row_groups_with_longer_text`, in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** None on the path of rows.
