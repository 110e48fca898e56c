# Other readers could not open a table after its late checkpoint was moved away

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** The user did as the refusal of [a late checkpoint](late-entry-after-a-drop.md) said. nearjoin then opened the table, and deltalake did not.

**Cause.** The hint left out `_last_checkpoint`, which still named that checkpoint.

**Fix.** It names that too.

**Test.** `test_a_late_checkpoint_replaces_no_rows` removes just the files that the refusal names, and then reads the table with deltalake.

**Cost.** None.
