# A sorted Lance dataset lost and doubled rows

**Found by** an independent test of the clients.

**How it showed.** The base had a default `order_by` on a column with ties. 1,747 of 5,000 queries got wrong neighbours,
with no error. As queries, it was refused for a repeated id.

**Cause.** To bound its memory, Python read the dataset by `offset` and `limit`. Each range was a sort of its own, whose
ties fell differently. The other adapters take all rows from one query, or from one list of files.

**Fix.** One scan gives all rows. A plain scan holds a whole page, and a table that was written in one piece has one page.
So Python makes Lance pick the rows first and fetch them afterwards, which it does only under a filter that no index
answers. Growth for 512 MB in one page, at 3,072 dims:

| Scan | MB |
|---|---|
| Every read-ahead at its least; the same with `order_by` | 579; 1,058 |
| With `late_materialization` alone | 579 |
| With a filter that keeps every row, and batches of 1,024 rows | 267 to 449 |
| **The same with batches of 1 MB**; with `order_by` | 84; 74 |
| The user's own filter on an indexed column; **without the index** | 583; 87 |

Lance did not keep to `batch_size_bytes`, so 16 rows are read first, only to measure them. Searches, the legacy format and
`include_deleted_rows` get no such filter: they need none, or fail with it.

**Still open.** A default filter that reads the vectors themselves holds their page: 927 MB. No setting that we tried
bounds that. `test_a_lance_filter_on_the_vectors_stays_within_memory` is expected to fail.

**Test.** `test_a_lance_dataset_gives_each_row_of_its_default_scan_once`, in `tests/python/test_lazy_tables.py`.

**Cost.** A default filter no longer uses a scalar index. Reading 512 MB took 0.30, 0.33 and 0.48 s at 128 dims, against
0.59, 0.57 and 0.52 s before. At 3,072 dims it took 0.27 to 0.30 s, against 1.05 to 1.14 s.
