# Python's copies lost a field's order, and took a struct for bare vectors

**Found by** independent tests of the connectors and of `dedup`.

**How it showed.** `prefer` went by the text of an ordered categorical that was a struct's field, or an `ENUM` of DuckDB,
and kept the wrong row. A table whose only column was a struct of id and vector counted as one of row numbers, so
`exclude_self`, a filtered Iceberg scan and a pandas frame with an unnamed index were refused although `id_column` named the
field. By reading: a self-join asked one Iceberg or Delta table for its snapshot twice, so a thread that appended to it
could give the two sides different ones.

**Cause.** The copy marked only top-level columns, and DuckDB exports its enums as unordered. Three places counted
top-level columns to tell whether a table has ids.

**Fix.** The copy's schema marks every field that has an order, and all of a relation's dictionaries. The program alone says
whether a table of one struct has ids. A table that is given under several names is pinned once. Two objects for one table
keep their own snapshots, since that is how a user joins two versions.

**Test.** `tests/python/test_orders_and_fields.py`.

**Cost.** `exclude_self` on two different tables of one struct runs `explain` on each copy.
