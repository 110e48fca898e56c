# A filter went by a folder although a later file had a column of its name (partly open)

**Found by** an independent test of filters.

**How it showed.** Only the file in `hour=2` had a column `hour`, with 2.5 in it. `hour > 2.1` lost that row, and `hour < 2.1` kept it.
So did values in a folder of nulls. `day = 1` found nothing in `day=1` if the file had a column `day` of Arrow's null type.

**Cause.** A filter that the folders could answer checked no file, not even those that the job opened. No folder spells a value of the null type, so any passed.

**Fix.** Every file that is opened is checked. So are 32 of those that the folders rule out, evenly spaced from the last one. These may be unreadable.
The null type counts as text. So nulls in a folder with a value are refused whatever their type, as the name has two meanings.

**Tests.** `test_a_later_files_column_of_its_folders_name_is_refused` and the three after it, in `tests/e2e/joins/test_comparisons.py`.

**Cost.** Up to 32 more footers, side by side, for a plain table under a filter on folders. It was not timed.

**Left.** Among more such files, the column can hide between two that are opened. Only opening all would show it. A night's join would then read
the footers of every year, and the manual promises that such partitions are skipped. `tests/known_issues/test_unusual_inputs.py` shows it.
