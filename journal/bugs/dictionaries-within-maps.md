# Python refused a table whose maps held dictionaries

**Found by** an independent test of the Python client. `fbaab8e` has it too.

**How it showed.** With another dictionary in each chunk, the copy failed for "dictionary replacement", even if the job did not read that column.

**Cause.** The copy decodes dictionaries within every nested type but maps.

**Fix.** It looks into maps too.

**Test.** `test_maps_with_a_dictionary_in_each_chunk_are_carried` failed before.

**Cost.** None for other types.
