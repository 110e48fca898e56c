# Often repeated query ids passed `--memory` before they were refused

**Found by** an independent test of the answers and of the bound on memory.

**How it showed.** 12M queries with two ids took 444 MiB under `--memory 200M`, and were then refused.

**Cause.** Ids are checked in shares of their hashes, so all rows of one id went to one task.

**Fix.** A reader passes on only two rows of each id, which are enough to show the repeat. It compares the ids themselves, so
equal hashes hide nothing.

**Test.** `test_millions_of_queries_with_one_id_are_refused` in `tests/e2e/memory/test_uneven_rows.py`.

**Cost.** One comparison of hashes for each query.
