# A column or field was null if a file spelled a letter beyond ASCII in another case

**Found by** an independent test of the fix for struct fields' case.

**How it showed.** A Delta table declared `é`, its file had `É`, and the result carried nulls.

**Cause.** Every comparison of an input's names folded only the letters of ASCII.

**Fix.** A Delta table's columns, and all structs' fields, now go through `base/letter_case`, which takes each letter's small form from utf8proc. Full folding would make one name of `Maße` and `Masse`,
and going by capitals one of Turkish `sıra` and `sira`. The output's own names still clash only by ASCII, so no job that ran is refused for them.

**Test.** `test_letter_case_is_ignored_in_every_script` in `tests/e2e/inputs/test_delta_columns.py` failed before, for each of three scripts.

**Cost.** None on the path of rows. A name is folded only where no exact one is found.

**In plain folders,** the first fix folded names too. An independent test then showed a column `Δ` standing in for the folders `δ=1/`, which had been read rightly.
Such a folder has no schema that tells twins from two spellings, so that part was undone. `É` in one file was then null beside `é` in another, and `N` was
taken for the first file's `n`, although a later file had both. Either guess is wrong for somebody, so `table/spellings` now refuses both, and names the files.
Spellings that differ only in ASCII, with no twins in any file, are still one column. See `tests/e2e/inputs/test_spellings.py`.
