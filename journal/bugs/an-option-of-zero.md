# An option of 0 passed for no option

**Found by** an independent test of reruns.

**How it showed.** After an interrupted `--max-distance 0`, the join without it committed 5 rows of 90,000.

**Cause.** Requests and snapshots were compared by `MessageDifferencer::Equivalent`, which takes an unset field for its default.

**Fix.** Both use `Equals`.

**Test.** `test_an_option_of_zero_makes_another_job`.

**Cost.** None.
