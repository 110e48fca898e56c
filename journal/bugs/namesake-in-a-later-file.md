# A filter went by a folder although a later file had a column of its name

**Found by** an independent test of filters.

**How it showed.** Only the file in `hour=2` had a column `hour`, with 2.5 in it. `hour > 2.1` lost that row, and `hour < 2.1` kept it.
So did values in a folder of nulls. `day = 1` found nothing in `day=1` if the file had a column `day` of Arrow's null type.

**Cause.** A filter that the folders could answer checked no file, not even those that the job opened. No folder spells a value of the null type, so any passed.

**Fix.** Every file that is opened is checked. So are all those that the folders rule out, which may be unreadable. The tasks that open files share them.
A first fix opened only 32 of those, and the column could hide between two.
The null type counts as text. So nulls in a folder with a value are refused whatever their type, as the name has two meanings.

**Tests.** `test_a_later_files_column_of_its_folders_name_is_refused` and the six after it, in `tests/e2e/joins/test_comparisons.py`.

**Cost.** A filter on a plain table's folders reads every file's footer. Delta and Iceberg tables declare their partitions, and pay nothing.
These are seconds for a join of 10 files among 4,000, on five cores, in alternating runs with equal results:

| Store | With 32 | With all |
|---|---|---|
| Local disk | 0.25, 0.24, 0.22 | 0.29, 0.26, 0.23 |
| MinIO on the same cores | 0.41, 0.36, 0.35 | 1.82, 1.69, 1.98 |
