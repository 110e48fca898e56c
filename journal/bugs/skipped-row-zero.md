# The list of skipped rows left out `row` for a file's first row

**Found by** a checker of clients' records.

**Cause.** Protobuf's JSON leaves out a plain field whose value is 0.

**Fix.** The field has presence. It is the line's only number.

**Test.** `test_the_list_of_skipped_rows_numbers_the_first_row_of_a_file`.

**Cost.** None.
