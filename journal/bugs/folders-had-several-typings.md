# Folders were compared otherwise by `--where` than by keys

**Found by** independent tests of filters and keys.

**How it showed.** `1.1` equalled `1.10`, a `NaN` made numbers order as text, and a folder lost to a column of its name. Arithmetic on
`month=09`, or beside an empty table, was refused.

**Cause.** `--where` typed each column alone, and fell back to text unchecked. Nothing compared a folder with its files.

**Fix.** Filters and `--where` share one check of folders that are compared as text. `--where` refuses two spellings of one number, and its
decimals leave room for arithmetic. A file's column must agree with its folder.

**Test.** `tests/e2e/joins/test_comparisons.py`.

**Cost.** A column that repeats its folder is read while planning, unless its statistics prove it.

The first fix refused an order beside any word, so codes such as `07`, `9` and `x` no longer compared as text, which the manual promised.
Now only a word that may stand for a value, such as `NaN`, makes the case unclear.
