# Long ids failed a job that fitted, where the tables left no spare memory

**Found by** an independent test of [the bound on long ids](long-ids-beside-carried-columns.md).

**How it showed.** 2% of the base had ids of 3 kB, and were every query's neighbours. The job failed midway under `--memory 170M`. fbaab8e ran it in 158 MiB.

**Cause.** Ids could take only half of what the plan leaves, and that is nearly nothing where the tables just fit. But a process seldom uses all
that a plan allows for its code and libraries.

**Fix.** Ids may have a quarter of that allowance. Since that is a guess, unusually long ids are also checked against the memory that the system says
is free, before each large copy. That job now runs from 150M on. The check also ended one that had taken 418 MiB under 400M.

The check alone, up to fbaab8e's bound, was tried first. Copies that it does not see then took jobs a third past the limit.

**Test.** `test_popular_rows_with_long_ids_where_the_tables_just_fit`, in `tests/e2e/memory/test_uneven_rows.py`.

**Cost.** One look at the resident memory for each tile and merge with such ids. Within a few percent of the limit, whether such a job runs may vary.
