# An index that carried a time of day could not be used

**Found by** an independent test of indexes.

**How it showed.** The build worked. Every join through the index, and every refresh that removed a row, ended with exit
code 1. A list that was always empty, or a struct with a field of nulls, did the same.

**Cause.** A Delta table holds these types as text, and Arrow has no cast back.

**Fix.** `CastValues` parses text as a time of day, and casts nulls to the null type, at any depth. Stored indexes work
as they are.

**Test.** `tests/e2e/inputs/test_carried_types.py` draws these types too, and refreshes such an index.

**Cost.** Such a column is parsed a value at a time. No other is affected.
