# Long base ids passed `--memory` as soon as a column was carried

**Found by** an independent test of the answers and of the bound on memory.

**How it showed.** Ids of 1,000 bytes with one carried integer took 472 MiB under `--memory 300M`, and the job said nothing.

**Cause.** A snapshot knew only the size of the ids and columns together. If any column was carried, the planner took an id to
have at most 64 bytes. The check of the candidates' ids allowed each as many bytes as all the columns.

**Fix.** The survey of a file also says what its ids take, and the plan goes by that. The check allows what the plan gave the ids,
and half of the spare memory. A third of it refused a job that had run within its limit.

**Test.** `test_long_base_ids_beside_a_carried_column` and `test_a_long_id_that_every_query_finds_beside_long_carried_text` in
`tests/e2e/memory/test_uneven_rows.py`.

**Cost.** Such a job gets smaller blocks, or more passes.

An independent test then found two jobs that fbaab8e had run within their limits, and that now failed for long ids in 2% of the rows,
which every query finds. One had a single block, and the spare memory was shared among four. It now goes by the blocks that there are
(`test_one_block_has_all_the_room_for_long_ids`). The other is [a bug of its own](long-ids-where-the-tables-just-fit.md).

**Left.** An index that an earlier release built does not know its ids' size until it is built or refreshed again.
