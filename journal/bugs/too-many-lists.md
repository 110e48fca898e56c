# `--lists` passed its limit

**Found by** an independent test of indexes.

**How it showed.** `--lists 100000` gave that many lists, where the manual says 65,536 at most. The rows were right.

**Cause.** Only the default was bounded.

**Fix.** A job's options are checked against the same limit.

**Test.** `test_more_lists_than_the_limit_are_refused`.

**Cost.** None.
