# The plan has too little room for the pages of a struct or list (open)

**Found by** an independent test of [the room for large pages](bug-large-pages-of-text-failed-sound-jobs.md).

**How it showed.** A job that carried a struct or list of four texts from DuckDB failed midway under `--memory 500M`, and committed under 600M.
One that carried a struct of 30 or 60 short texts from pyarrow failed midway too. From S3 it first passed `--memory`, with 251 MiB under 200M.
fbaab8e commits these jobs, far above the limit.

**Cause.** A read holds a page and a dictionary of every field at once, and the plan has room for the largest alone. In a list, Arrow's untouched
room for the rest of a page is still counted. On S3 a read may take 32 MiB more to read ahead, which the plan does not seem to have.

**Tried.** Planning for the sum of the fields' pages. The struct of four then committed at 400M and 500M, but still failed at 300M, and so did the
struct of 60 at 200M. A list has only one page at a time, so the sum is the same. And it refused sound jobs: with almost no scratch, one that carries
eight uncompressed texts commits in 223 MiB under 250M, and was refused. It was left out.

**Tests.** `test_large_pages_of_nested_text` and `test_a_struct_of_many_texts`, in `tests/known_issues/test_large_pages.py`, are expected to fail.
Both read a local disk.
