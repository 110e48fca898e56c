# Python changed ids and values on their way

**Found by** two independent tests of the clients and the inputs. All but the last rows gave wrong answers in silence.

| How it showed | Cause | Fix |
|---|---|---|
| polars' UUID objects became addresses, and DuckDB's large `UHUGEINT`s turned negative | Both export what Arrow cannot hold, unchecked | A column that the job may read is cast with a check, or refused |
| A DuckDB relation lost 2,048 rows after `fetchone()` | Its open cursor went on | A fresh relation is read |
| A Lance dataset's own `limit` was ignored, and an Arrow dataset's checksums were switched off | Our scan options replaced theirs | Theirs are kept, and checksums are always checked |
| Dims named "0", "1", "10" were matched by position with 0, 1, 2 | A numbered frame counted as unnamed | Names are compared as text |
| `exclude_self` and `groups()` took row numbers of two paths or tensor columns for the same rows | The guard saw only copied lists | `_row_numbers` reads stored tables too, and `groups()` goes by the report |
| `to_pandas()` rounded an integer within a struct | Only top-level columns kept Arrow's type | Any column with a null integer does |
| Masked values in a list of rows were scored, times among objects were cut, a float32 threshold moved, and the column `a,b` was split | Each was converted without a look | They count as NaN, are refused, are passed in full, and it is refused |
| A deadline lost its zone, and one in the past was refused | `str()` drops a named zone, and a duration has no sign | Both become a `datetime` |
| With `cluster` and no `out`, types changed | The result went through a Delta table | It goes through one file |
| A `local_cluster` outlived a Python that had forked | The child kept the guard's pipe open | A fork closes it |
| A dataset of one row group grew Python by 1.3 GB | Arrow's scanner decodes a group whole | Plain files are read by `ParquetFile` |
| Tables with `%` or `#` in their path, or deletion vectors and their own keys, raised deltalake's errors | deltalake takes URLs, and its dataset has no deletion vectors | The path is encoded, or the log copied, and such a table is queried |
| Ctrl-C during a takeover let the job commit | Python's SIGTERM counted as a second Ctrl-C | The program counts only the first, so Python sends it at once. It warns if the job had committed |

**Tests.** `test_unchanged_values.py`, `test_row_numbers.py`, `test_own_rows.py`, `test_failures.py` and
`test_s3_jobs.py`, in `tests/python/`.

**Cost.** `exclude_self` on row numbers of two different paths reads both in Python. On a cluster, the leader now joins
the parts of a result that has no `out`.
