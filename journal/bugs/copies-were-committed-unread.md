# A commit's copies were not read back, and had no bounds

**Found by** an independent test of [the fix for nights of nulls](first-night-of-nulls.md).

**How it showed.** One flipped bit in a copy made a sound night unreadable, with exit 0. With errors on 1% of the output's calls, a commit that copied 1,200 files had not ended after 120 s.
A copy of a text of 50 MiB took 639 MiB under `--memory 200M`.

**Cause.** Copies are made after the check of the parts. Each try at the commit wrote all of them again, and any fault ended the try. They claimed no memory.

**Fix.** Once all copies are written, each is read whole and compared with its own checksums. A damaged one is written again. That needs no record, so a later try or leader takes over the
copies that it finds. A passing fault repeats only one file. Long text gets no statistics.

A copy that only adds nulls is optional. It is left out on any error, or if the free memory does not hold ten times its largest row group. None is made past 2,000 files or 256 MiB,
and they stop after 20 s in each try. A copy of a night of nulls is no longer searched for a stand-in type, which failed later jobs if it was lost.

| Not chosen | Why |
|---|---|
| Copies by the workers | Only the log at the commit tells which are due. They would still take as long as rewriting the table |
| A refusal of a needed copy that may not fit in the memory | The footer bounds a value only by its row group, so most compacted tables would be refused |

**Tests.** `Retypings`, `FlippedBits.InACopyThatIsReadBack`, and `test_a_damaged_copy_is_made_again` with the two after it.

**Cost.** Each copy is read once more. The commit of 1,200 files among errors took 11 s in one run on a busy machine.

**Still open.** DuckDB needs `union_by_name` where copies were left out. A needed copy has no bound on its time, and holds a huge value about six times.
See `tests/known_issues/test_copies_of_partitions.py`.
The time has no test, since the manual promises none.
