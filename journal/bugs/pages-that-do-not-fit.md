# A job whose pages did not fit failed midway (partly open)

**Found by** an independent test of [the room for large pages](large-pages-of-filtered-columns.md), and while fixing
[those of structs](pages-of-structs-and-lists.md).

**How it showed.** A job with a page of 96 MB was accepted under `--memory 165M`. So was one that carried a map, or a fixed-size list, of structs of 120 texts, under 250M.
Each ended with both figures.

**Cause.** The tables give up at most half of their memory for a page, and a page of text was loaded whole. The fields inside a map were read together, and the
plan has room for the page of one.

**Tried.** Letting the tables give up all that the page needs refused the first job at its start. But a page may never be read, as when a filter drops
its rows or an index has them. So that would refuse jobs that fit, and it was left out.

**Fix.** A read that has no room for a page of plain text goes through it in parts, and keeps only the wanted values. That serves Snappy, zstd, gzip, Brotli and no
compression, and checks the page's checksum first. The fields of maps and fixed-size lists are read one at a time, as [those of lists](lists-of-structs-of-many-texts.md) are.

**Tests.** `test_a_page_that_is_larger_than_the_memory_for_it` and its two neighbours, in `tests/e2e/memory/test_large_pages.py`.

**Cost.** A read in parts passes twice over what lies before its rows. A page that fits with 4 MiB to spare is loaded as before. On a busy machine, a join that carried
DuckDB's page of 96 MB took 1.7, 1.5 and 1.8 s under 500M, against 1.6, 1.9 and 1.5 s before. Under 130M it took 8.3 and 5.8 s, and the second run's rows were compared and equal.

**Left.** A dictionary, a page with a delta encoding and one with LZ4 are still loaded whole. `tests/known_issues/test_pages_that_do_not_fit.py` shows the first.
