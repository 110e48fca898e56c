# Python could not read a night of a table that allowed deletion vectors

**Found by** an independent test of the Python client.

**How it showed.** The owner had set `delta.enableDeletionVectors`. Jobs committed, and `to_arrow()` raised deltalake's own error.

**Cause.** deltalake makes no Arrow dataset of a table with that feature, used or not.

**Fix.** A job's log entry names all its files, and none has a deletion vector. Python reads those, and takes only the schema from deltalake.

**Test.** `test_a_table_whose_owner_has_allowed_deletion_vectors`. Its case of a whole table was seen to fail before.

An independent test of this fix found a wrong answer. Another fix had meanwhile let an entry add [copies of other nights' files](null-column-after-compaction.md),
and Python gave their rows as the job's. It now takes only the files that change data.
`test_a_night_whose_entry_also_replaces_another_nights_files` failed before. No release had that fault.
