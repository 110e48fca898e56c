# `--match-on` merged values of a Delta partition that is declared as text

**Found by** an independent test of partitioned against unpartitioned tables.

**How it showed.** `true` matched `TRUE`, `09:00` matched `09:00:00`, and the integer 7 matched both `7` and `007`.

**Cause.** Such a partition took the type that its values spell, as plain folders do, which have no declared type.

**Fix.** Two such partitions match by their bytes. Beside a typed column or plain folders, one still takes that type, but the job is refused if two of its
values would become one. Never to retype it was simpler, but the manual has promised that `day=2027-01-04` matches a date, and such jobs are right.

**Test.** `test_a_delta_partition_of_text_keeps_its_values_apart` in `tests/e2e/inputs/test_other_writers.py`.

**Cost.** Two Delta tables that spell one time or boolean differently, both as text, no longer match on it.
