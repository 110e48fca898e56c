# `clean` failed for good once an earlier `--state` was gone

**Found by** an independent test of `clean`.

**Cause.** It reads the queues that the table's log names, and a deleted bucket or a denial was fatal, with no way out for 100 versions.

**Fix.** A user who names `--state` has said where the records are now. A lasting refusal of another is then only reported.

**Test.** `test_clean_goes_on_once_it_is_told_where_the_records_have_gone`.

**Cost.** With `--state`, the queue of a second cluster that `clean` may not read protects nothing.
