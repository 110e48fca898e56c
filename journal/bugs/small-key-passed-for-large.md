# Small `--match-on` keys were approximated

**Found by** an independent test of probing, on a base that was sorted by key within each day.

**Cause.** `FindLargeKeys` went by 64 stretches of 256 rows. A key that filled three of them passed for large, whatever its size.

**Fix.** The sample only names candidates. The planner then counts their rows in the key columns, until each has shown enough or the
table ends. A large key that the sample misses is answered exactly, as before. A larger sample would only have made the fault rarer.

**Test.** `test_keys_that_a_sample_takes_for_large_are_answered_exactly`.

**Cost.** The leader may read all of the base's key columns once, and only under `--approx --match-on`. [Timings](../cost-of-the-checks.md) show no loss.
