# Large pages of ordinary text failed jobs that fitted

**Found by** an independent test of [the counting of reads](memory-of-pages-and-adjacent-rows.md).

**How it showed.** DuckDB's default Parquet has pages of up to 100 MB. With 800 bytes of carried text in every row, a job
under `--memory 500M` failed midway, for a read of 198 MiB. fbaab8e ran it in 416 MiB.

**Cause.** Arrow reserves room for all the rest of a page of text, and that was counted although it is never touched. It also keeps a page
until it has the next. And the plan knew only the vectors' pages, so it gave a column's room to the tables.

**Fix.** Arrow gets a copy of a large page in which the unwanted rows' values are empty, and otherwise a view that ends with the page.
The survey measures the columns' largest page, and the tables give way to it, by up to half of their memory. The view alone changed nothing.

**Test.** `test_duckdbs_pages_of_evenly_long_text` and `test_large_pages_of_text_are_read_in_parts_with_their_nulls`, in
`tests/e2e/memory/test_memory_of_files.py`.

**Cost.** Planning reads up to four more page headers in a file that may have such pages. Where memory is short, the job may get more passes.
That job took 11.9, 11.6 and 12.1 s in 260 MiB, against 7.2, 7.1 and 6.6 s at fbaab8e, since one read runs at a time. With 4 GiB it took
2.6 s three times, against 3.1, 3.3 and 3.2 s. The rows were equal.

**Left.** A dictionary page counts up to three times. One of 30 MB needs about `--memory 200M`, where fbaab8e took 232 MiB.
