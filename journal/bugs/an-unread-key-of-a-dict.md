# An unread key of a dict failed a job, and a warning named a deleted list

**Found by** an independent test of daily work in Python.

**How it showed.** `prefer="meta.quality"` was refused because another key of those dicts had both numbers and text. A call
without `out` warned that its skipped rows were listed in a folder that it had already deleted.

**Cause.** A pandas column was converted whole or not at all. The program's warning does not know that its output is
temporary.

**Fix.** If a column of dicts cannot be converted, and the options name only its fields, the other keys are left empty. The
warning says to pass `out` for the list.

**Test.** `test_a_field_that_arrow_cannot_hold_matters_only_if_it_is_read` and
`test_a_warning_names_no_list_of_skipped_rows_that_is_gone` in `tests/python/test_frames.py`.

**Cost.** Only a column that used to be refused is converted twice.
