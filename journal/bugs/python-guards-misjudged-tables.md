# Python's new guards misjudged some tables

**Found by** an independent test of the fixes to the Python package. All but the last three rows came with those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A filter from `@FILE`, or on a name with a quote, saw a column as all null | Columns that Arrow cannot hold are emptied unless the options' text names them | The file's text is read first, and doubled quotes count |
| `exclude_self` was refused for a pandas index of consecutive ids, took 3 GB beside a column of images, and passed on two Delta tables without ids | Python guessed from a first batch whether a table has ids | It asks the program, through `explain` |
| A `DeltaTable` and its path, or a link, counted as two tables | Versions were compared as asked for | They are compared as read, and paths by what they name |
| `exclude_self` was refused for sound matrices on S3, or under `file://` or `s3a://` | Matrices were mapped as local files | They are read by ranges, from either store |
| `exclude_self` was refused for a night of no files | Such a table has no ids | An empty table has no row numbers either |
| It passed on two `file://` URLs that differ after a `#` | The URL was cut there | It is read as the program reads it |
| A dataset with nested categories was refused | One batch spanned two row groups' dictionaries | One group at a time |
| A dataset's file overrode its folder's value | The file was asked first | The folder is |
| Dates among times lost the time inside lists and dicts, and naive times among zoned ones became UTC | Only whole cells were checked | Every level is, and zones too |
| A table with `\` or a tab in its name could not be read | deltalake cannot be given such a path | It gets a copy of the log, as for `%` |

**Tests.** `test_row_numbers.py`, `test_unchanged_values.py` and `test_own_rows.py` in `tests/python`.

**Cost.** `exclude_self` on two different stored tables opens their files once more.
