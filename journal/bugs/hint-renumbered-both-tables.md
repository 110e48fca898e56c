# The hint for missing ids renumbered both tables

**Found by** an independent test of plain use.

**How it showed.** Following it made `base_id` a position.

**Cause.** It named `--row-ids`.

**Fix.** Hints about ids name the one table's options.

**Test.** `tests/e2e/joins/test_comparisons.py`.

**Cost.** None.
