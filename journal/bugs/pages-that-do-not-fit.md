# A job whose pages do not fit fails midway, and not at its start (open)

**Found by** an independent test of [the room for large pages](large-pages-of-filtered-columns.md), and while fixing
[those of structs](pages-of-structs-and-lists.md).

**How it shows.** A job with a page of 96 MB is accepted under `--memory 165M`. So is one that carries a map of structs of 120 texts, under 250M.
Each ends with both figures. [Lists of such structs](lists-of-structs-of-many-texts.md) now fit.

**Cause.** The tables give up at most half of their memory for a page. The fields inside a map are read together, and the
plan has room for the page of one.

**Tried.** Letting the tables give up all that the page needs refused the first job at its start. But a page may never be read, as when a filter drops
its rows or an index has them. So that would refuse jobs that fit, and it was left out. Reading a map's fields one at a time was not tried.

**Test.** `tests/known_issues/test_pages_that_do_not_fit.py`, expected to fail.
