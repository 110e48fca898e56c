# A hint asked an index to carry two columns that it cannot hold together

**Found by** an independent test of the fixes to names. `fbaab8e` has it too.

**How it showed.** A join for `N`, through an index that carried `n`, was told to refresh it with both. That command was refused.

**Cause.** An index is a Delta table, whose names ignore letter case.

**Fix.** The hint builds another index.

**Test.** `test_an_index_is_not_asked_to_carry_both_twins` runs the hint, and failed before.

**Cost.** None.
