# A filter reads a large page again and again (open)

**Found by** an independent test of [the room for large pages](bug-large-pages-of-text-failed-sound-jobs.md).

**How it showed.** A job filtered on the text of a DuckDB file of 230 MB. With just enough memory, 399M, it read 79 GB in 83 s of CPU time.
With 410M it read 9 GB, as fbaab8e does.

**Cause.** No page is kept between reads. A filter goes through wide values in steps of 4 MiB, and each loads its whole page. A read that
finds no room tries half as many rows, which makes more steps.

**Tried.** With [room for the filter's page](bug-large-pages-of-filtered-columns.md), the job reads 9 GB in 12 s at 399M. Near its new least
memory it still reads more: 14 GB at 300M, and 23 GB in 28 s at 290M. The cure is to keep a page from one step to the next, which changes how
columns are read, and was not tried.

**Test.** `test_a_filter_reads_a_large_page_only_a_few_times`, in `tests/known_issues/test_large_pages.py`, is expected to fail.
