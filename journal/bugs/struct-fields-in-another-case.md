# A struct's field became null if a file spelled it in another letter case

**Found by** an independent reading of the Delta reader.

**How it showed.** A table declared `Items[].Price`, its file had `price`, and the result carried nulls.

**Cause.** Delta's names ignore letter case. Our columns did too, but a struct's fields did not, nor did any physical name under column mapping.

**Fix.** A field that has no exact match takes the one in another case, unless another field has that very name. Two candidates are an error.

**Test.** `test_a_structs_fields_are_found_in_any_letter_case` in `tests/e2e/inputs/test_delta_columns.py`.

**Cost.** None where the names agree.
