# pandas periods and DuckDB's zoned times lost their meaning

**Found by** an independent test of the inputs.

**How it showed.** With exit code 0, the month 2027-01 was carried as 684, and matched the day 1971-11-16. A `TIMETZ`
came back without its zone.

**Cause.** An extension type gives way to its storage, which for a period is a count in a unit that is then lost. DuckDB
drops the zone when it exports to Arrow.

**Fix.** A job that reads such a column is refused, with the conversion in the hint. Converting periods ourselves would
need pandas' calendar rules, and would still change the values' type.

**Tests.** `test_pandas_periods_are_refused_if_they_are_read` and `test_duckdb_times_with_a_zone_are_refused_if_they_are_read`.

**Cost.** A job that matched periods of one unit was right, and must now convert them first.
