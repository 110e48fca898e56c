# `combine` refused the output of `--part 0/1`

**Found by** an independent test of the checking commands.

**Cause.** One part of one was taken for no `--part`, so the command printed its verdict and no JSON.

**Fix.** Any `--part` prints a part.

**Test.** `test_the_only_part_is_combined_too`.

**Cost.** None.
