# A required list of fixed size under a null struct was called damaged

**Found by** an independent test of nested types. `fbaab8e` has it too.

**How it showed.** A job that carried `struct<at: fixed_size_list<int32>[2] not null>` from Parquet failed with exit code 3 if a struct was null. DuckDB read the file.

**Cause.** Arrow gives such a list as valid and empty, and the cast made room only for a list's own nulls.

**Fix.** Before that cast, the list takes its struct's nulls.

**Test.** `test_a_required_list_of_fixed_size_under_a_null_struct` failed before.

**Cost.** One bitmap for each such field.
