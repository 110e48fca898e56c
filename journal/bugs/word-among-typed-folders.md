# One folder such as `NaN` changed which other rows matched

**Found by** an independent test of filters and keys.

**How it showed.** Beside `nan`, the folders `1` and `1.0` no longer met under `--where`. Beside `None`, nor did `true` and `True`. `NaT` passed `>=`.

**Cause.** The word makes the column text. The check for that left out booleans, `--match-on`, two columns of one table, and the word's own rows.

**Fix.** Each of those goes through `RequireSameAsText`. Any order beside such a word is refused.

**Test.** `test_folders_whose_spellings_and_values_disagree_are_refused`.

**Cost.** Those jobs are refused.
