# A stale index counted as fresh, and a fresh one as stale

**Found by** independent tests of Iceberg inputs and of reused work.

| How it showed | Cause | Fix |
|---|---|---|
| A table listed a file twice, and the join had its rows once | Files were kept in a map by URL | The key also counts the URL's earlier entries |
| After a conversion to Delta, a partition's old value was carried | A null is an absent entry, and absent entries were not compared | Two files are the same only if all their fields are, but for their place and what speeds up reading. Partition values count for each column that both snapshots read |
| `shop` was dropped, another column became `Shop`, and the filter saw the old one | `MapsColumnsAlike` looked names up otherwise than readers do | It uses `FindColumn` |
| A scan of one file was refused if it shared a delete file with others | A small delete file was described in another way if only one scanned file named it | That shortcut is deleted, and the descriptions are sorted |

**Tests.** `test_a_partition_value_that_becomes_or_ceases_to_be_null_is_a_change`, and three `test_an_index_*` in `tests/python/test_iceberg_input.py`.

**Cost.** Admission now reads each position delete file once, where it skipped the small ones of a single data file. That was not timed.
