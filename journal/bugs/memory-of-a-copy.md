# A night that copied a compacted file passed its memory

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** It took 644 MiB under `--memory 200M`.

**Cause.** A dictionary hid how long the file's texts were, so a batch of [the copy](null-column-after-compaction.md) had too many rows.

**Fix.** Each batch is sized by the one before, from one row on. A sudden run of long rows can still fill one of 1,024.

**Test.** `test_a_copy_of_long_texts_in_a_dictionary_stays_within_memory`.

**Cost.** Each row group begins with up to ten small batches.
