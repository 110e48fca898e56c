# A join passed `--memory` through an index whose filter keeps the long rows

**Found by** an independent test of [the memory of indexes](memory-of-index-builds.md).

**How it showed.** One row in 40 had 30 kB of carried text, and the index's filter kept just those. A join through it took 525 MiB under `--memory 200M`,
and 647 under 500M. fbaab8e does that too.

**Cause.** A join weighs each file by how far its rows are from the index's mean, and took that mean for the plan's average row. But the plan's average
counts the rows that the filter drops. So every chunk had 34 times its planned bytes.

**Fix.** The weights start from the index's own mean, if that is larger. A join may read only some of the columns, so the mean is bounded by the base's
bytes of those, as if the kept rows had them all. Where no row is dropped, the weights are as before. These joins now take 154 to 161 MiB under 200M.

**Test.** `test_a_filter_that_keeps_only_the_long_rows` in `tests/e2e/memory/test_memory_of_indexes.py`.

**Cost.** Such an index is read in more chunks, and its rows are exchanged where holders read whole runs before. Under `--memory 2G` the join took 0.4, 0.4 and 0.3 s,
against 0.8, 0.7 and 0.8 s at fbaab8e, on four cores of a busy machine.
