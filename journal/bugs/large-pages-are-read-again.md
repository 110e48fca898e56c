# A filter read a large page again and again

**Found by** an independent test of [the room for large pages](large-pages-of-text-failed-sound-jobs.md).

**How it showed.** A job filtered on the text of a DuckDB file of 230 MB. It read 9 GB under `--memory 400M`, as fbaab8e does, and 14 GB under 300M.

**Cause.** No page was kept between reads. A filter goes through wide values in steps of 4 MiB, and each loaded its whole page. So did each
of the planner's 64 samples, and each small chunk.

**Fix.** A file keeps the latest large page of each column while a filter steps through it, unless there is no room for them all. Samples
that lie together share the open file. Such a table gets the largest chunks that its memory allows. That job now reads 1.0 GB and 3.0 GB.

**Tests.** `test_a_filter_reads_a_large_page_only_a_few_times` and `test_a_filter_with_room_for_only_one_of_its_pages`, in `tests/e2e/memory/test_large_pages.py`.

**Cost.** None that shows. With 2 GiB, such a join took 1.0, 1.0 and 1.1 s, against 4.8, 3.8 and 4.0 s at fbaab8e, with equal rows.

**Left.** Each chunk still loads its page, as for a carried column, and short memory makes more chunks.
