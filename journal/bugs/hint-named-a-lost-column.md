# The command in a stale index's hint failed

**Found by** an independent test of indexes.

**How it showed.** After the base had lost a column that the index carries, the hint's refresh asked for that column.

**Cause.** The hint keeps every carried column, for other joins, and never looked at the base.

**Fix.** It leaves out those that the base no longer has. For plain files, that is judged from up to 65 of them.

**Test.** `test_the_hint_mends_an_index_whose_base_has_lost_a_carried_column`.

**Cost.** One more listing of the base before such a refusal.
