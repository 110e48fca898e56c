# A copy of a categorical column took minutes, or passed its memory

**Found by** an independent test of the operator's tools. [An earlier fix](memory-of-a-copy.md) caused the slowness, and missed this case of the memory.

**How it showed.** pandas had appended a `category` column to a table, and the next night [copied](null-column-after-compaction.md) that file. With 50,000 distinct
texts, 500,000 rows had not ended after 100 s, and a cluster's queue waited. With four texts of 100 kB, the night took 645 MiB under `--memory 200M`.

**Cause.** Arrow follows the types that a file's writer noted in it, so each batch came with the whole dictionary. A large one made for batches of one row, and a small
one hid how long the rows were.

**Fix.** The copy reads the file in Parquet's own types, as the reader of inputs does. Those two cases now take 0.4 s and 103 MiB.

**Test.** `test_a_copy_of_a_categorical_column_stays_within_memory`.

**Cost.** These are a night's seconds, with old and new run alternately on a busy machine:

| It copies | Before | After |
|---|---|---|
| 20,000 categorical rows | 9.9, 10.4, 12.7 | 0.1, 0.1, 0.3 |
| 500,000 plain rows | 0.3, 0.3, 0.5 | 0.4, 0.5, 0.7 |
