# The check of a folder against its files' column erred both ways

**Found by** an independent test of filters.

**How it showed.** pandas' `country=nan` over a column of nulls was refused. `date=20270105` over many timestamps was not, and a filter found no rows.

**Cause.** The check knew no word for a gap, and passed any folder that it could not parse.

**Fix.** Such a word fits nulls. A folder that cannot be parsed fits only a column with one value.

**Test.** `test_a_word_for_a_gap_may_name_a_folder_of_nulls`, `test_a_folder_that_sums_up_a_column_of_its_name_is_refused`.

**Cost.** A file with such a folder has one more value read while planning.

**Remainder.** [The first file may lack the column](namesake-in-a-later-file.md).
