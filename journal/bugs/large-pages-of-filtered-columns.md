# A column that only the filter read got no room for its pages

**Found by** an independent test of [the room for large pages](large-pages-of-text-failed-sound-jobs.md).

**How it showed.** A job filtered on 700 bytes of text a row, in DuckDB's default Parquet. It failed midway under `--memory 300M` and
from 370M to 398M, but committed if it also carried the column.

**Cause.** The survey measured the pages of the ids and the carried columns alone.

**Fix.** It measures those of the filter's columns too. That job now commits at each size that we tried from 290M on.

**Test.** `test_duckdbs_pages_of_text_that_only_the_filter_reads`, in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** As for a carried column, the tables give way, so a job that is short of memory may need scratch where it needed none.
On a busy machine, such a job took 12.6, 13.2 and 12.5 s at 430M, against 12.7, 13.5 and 12.2 s before this fix.
At 4000M it took 7.4, 7.5 and 7.2 s, against 7.1, 7.1 and 7.3 s.

**Left.** The tables give up only half of their memory. So that job, which is refused at its start up to 268M, still fails midway at 272M and 280M.
