# A filter hid equality deletes, and two smaller gaps

**Found by** an independent test of the Python package.

**How it showed.** A filtered Iceberg scan joined deleted rows. `groups()` linked one side's row numbers with the other's ids.
Ctrl-C in a reader's generator became an `InputError`.

**Cause.** PyIceberg prunes delete files by their own statistics. Equal paths passed for equal ids. Arrow's C stream loses exceptions.

**Fix.** Only data files are pruned by statistics, mixed ids are refused, and a reader is read directly.

**Test.** `test_a_filter_does_not_hide_an_equality_delete`, `test_groups_do_not_link_row_numbers_with_ids`,
`test_a_readers_generator_that_is_stopped`.

**Cost.** None that we know of.
