# One filter or file killed the leader and every standby

**Found by** an independent test of the guards.

| How it showed | Cause | Fix |
|---|---|---|
| SIGSEGV on 12,000 floats after `IN`, or 9,100 `OR`s | Arrow's simplifier turns a series into a chain, and recurses once for each part | The filter walks its own balanced tree, and gives Arrow one comparison at a time. Floats, and long series of `column = value`, are looked up in a set |
| SIGSEGV on a Parquet schema of 20,000 nested groups | Arrow recurses on it with no bound | The footer's schema is scanned first, and refused past 500 levels. A column that is read may be 60 deep, which Arrow's messages can hold |
| SIGSEGV on a decimal with a wild scale, or the partition value `1e-2147483647` | Arrow's casts look the scale up in a table, unchecked | The scale is bounded first |
| A glob with 100 `**` never ended | The match was exponential | Only the latest `**` backtracks |

A list of 100,000 values could not even be passed: Linux bounds an argument at 128 KiB, and a job's options were bounded
at 512 KiB. A filter may now come from a file, which Python uses by itself, and the options may have 1,000 KiB.

**Tests.** `tests/e2e/inputs/test_input_limits.py`, and the glob in `tests/e2e/inputs/test_input_paths.py`.

**Cost.** A second pass over each footer's schema, and one simplification for each comparison of a filter.
