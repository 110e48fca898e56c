# `--patience 10s` was refused

**Found by** an independent test of the manual's promises.

**Cause.** `--patience` and `--hand-over` were read as plain numbers, unlike other times.

**Fix.** Both take a unit. A bare `--patience` may still have a fraction.

**Test.** `test_patience_is_a_time`.

**Cost.** None.
