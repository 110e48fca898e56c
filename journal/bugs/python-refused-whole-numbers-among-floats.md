# Python refused whole numbers among floats under any `vector_type`

**Found by** an independent test of the fixes to the Python package, as a lead.

**How it showed.** Queries such as `[[0, 1], [0.5, 0.25]]` were refused beside a binary base under `vector_type="float32"`.

**Cause.** The guard for [packed rows](python-misread-packed-rows.md) asked only whether a type was given. Only `bfloat16` and `bits` read
lists of integers in another way.

**Fix.** The guard applies to those two.

**Test.** `test_whole_numbers_beside_floats_are_numbers_if_no_list_is_packed`.

**Cost.** None.
