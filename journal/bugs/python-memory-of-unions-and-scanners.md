# Python held a whole union dataset, and still holds a scanner's rows

**Found by** an independent test of the clients.

**How it showed.** For a table of 512 MB, Python grew by 0.6 GB over a union of Arrow datasets, and by 1.1 GB over a
scanner. The manual says under 300 MB.

**Cause.** A union has no `format`, so its Parquet files were scanned with Arrow's `pre_buffer`. A scanner reads ahead as
its maker set it to, which by default has no bound.

**Fix.** A union's parts are read one by one, each like any dataset, under the union's filter. Python grows by 88 MB.

**Still open.** A scanner cannot be changed once it is made, and shows neither its dataset nor its filter, so it cannot be
made again. `take` could read it in ranges, but by many scans, which [need not agree](lance-was-read-in-pages.md).
One that is made with `batch_readahead=0, fragment_readahead=0, use_threads=False` and without `pre_buffer` took 100 MB.
No other way to read it helps: for 512 MB, `to_reader`, `to_batches` and `scan_batches` took 1,133, 1,175 and 1,072 MB, and 940 MB with
one thread in each of Arrow's pools. Nor does the back pressure of `write_dataset` reach it: on another such table, the process peaked
at 1,946 MiB that way, and at 2,008 with `to_reader`.

A Lance scanner does keep its settings and its dataset, so we tried making it again. But `update` and `delete` move that
dataset to a new version in place, and the scanner does not show its own. The new one gave the ids 11 and 12 where the user's gave
1 and 2. Wrong rows are worse than the memory, and `test_a_lance_scanner_keeps_its_version` now forbids that fix.

**Tests.** `test_large_tables_stay_within_memory` and, expected to fail, `test_a_scanner_stays_within_memory`, in
`tests/python/test_lazy_tables.py`.

**Cost.** None that we could measure: 1.08, 0.82 and 0.92 s for 512 MB, against 1.13, 1.91 and 0.76 s before.
