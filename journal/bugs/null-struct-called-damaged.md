# A struct that was null in a whole row group was called damaged

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** A job that carried the struct refused a sound file.

**Cause.** Its required text was read as a dictionary, which was empty.

**Fix.** Such a field is read plainly.

**Test.** `test_a_required_text_in_a_struct_that_is_null_throughout`.

**Cost.** Skipping within such a field's page takes more memory.
