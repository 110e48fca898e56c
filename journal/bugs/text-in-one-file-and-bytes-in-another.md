# A column of text in one file and UUIDs in another matched only in part

**Found by** an independent test of keys.

**How it showed.** `--match-on` found 100 of 200 pairs, and `--exclude-self` let queries find themselves. A filter also missed ids of 12 bytes.

**Cause.** Arrow merges text and bytes to bytes, so the text meant its letters. Only a literal of 16 bytes or more had both readings.

**Fix.** Such a table is refused. A literal of 8 bytes or more has both readings.

**Test.** `test_a_column_of_text_in_one_file_and_uuids_in_another_is_refused`, `test_a_filter_finds_shorter_ids_among_plain_bytes`.

**Cost.** The table is refused even if the column is only carried.
