# Values changed on their way in from Python

**Found by** an independent test of the Python package.

**How it showed.** `where="@FILE"` saw nulls. One masked value turned bfloat16 into numbers. DuckDB's `BIT` gained a byte. Signed bits met
unsigned ones. A closed stream excluded nothing. A list of bytes got a useless hint, and `to_scipy` failed on categories.

**Cause.** Only two of three conditions were read from files, NaN stood for a masked integer, and the rest were guesses.

**Fix.** All conditions are read alike, masked integers become nulls, and the guesses are refusals. A stream that was closed after
some rows, or `BIT` that is already in Arrow's form, cannot be seen.

**Test.** `test_a_condition_in_a_file_names_the_columns_to_keep` and the five after it, and `test_categorical_ids_give_the_order`.

**Cost.** A reader that is truly empty is refused too.
