# Python took blank lists from deltalake, and dates from numbers

**Found by** an independent test of the Python client, as two leads.

**How it showed.** A `DeltaTable` with its own `storage_options` is copied through deltalake's Arrow dataset. In an appended or compacted
file, a list column came out all null if its lists were empty, or held one null each. And a number among a pandas column's dates became a date.

**Cause.** deltalake 1.5 logs the nulls within lists as the column's, and gives that count to Arrow as a fact, so Arrow does not read the column.
Arrow reads a number as days since 1970.

**Fix.** The dataset is made anew, with only the partition values as facts. The number is refused, like other cells that a column of times cannot hold.

**Tests.** `test_a_delta_table_with_its_own_keys_keeps_lists_that_hold_nulls`, and the last case of `test_mixed_times_are_refused_at_any_depth`. Both failed before.

**Cost.** None: the copy has no filter that the statistics could serve.
