# A null in a carried fixed-size list made an Iceberg result unreadable

**Found by** an independent test of the connectors.

**How it showed.** A job that carried vectors committed, and on the first night with an unmatched query, PyIceberg could no longer scan the table.

**Cause.** Arrow cannot read a null fixed-size list back, so such a part is written with plain lists. The writer rebuilt every nested type for that,
without the fields' metadata, even though an Iceberg schema has no fixed-size list.

**Fix.** Only columns that are declared with a fixed-size list are changed.

**Test.** `tests/python/test_iceberg_lists.py`.
