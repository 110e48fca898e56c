# Three ways past what an Iceberg table or scan says

**Found by** an independent test of the connectors, as leads from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Deleted rows of a NaN partition were joined | PyIceberg matches position deletes to files by equal partitions | Every NaN there becomes one object, which equals itself in a list | `test_position_deletes_in_a_partition_of_nan` |
| `base_where="a) OR (b"` joined rows outside the scan | The two filters were joined as text | A bracket that closes none is refused. Filters have no comments | `test_no_filter_escapes_that_of_a_scan` |
| Under `ignore_configured_endpoint_urls`, the program chose Amazon for a catalog's files and keys | The catalog's endpoint was passed in a variable that this setting voids | It has a variable of its own | `test_a_catalogs_endpoint_is_never_ignored` |

Setting `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false` was tried first, but the SDK lets the profile's `true` win. A catalog's
profile now also overrules the caller's `AWS_DEFAULT_PROFILE`.

**Cost.** None.
