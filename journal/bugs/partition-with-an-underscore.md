# A partition `_day=2` was left out if it was a link to nothing

**Found by** an independent test of listings.

**Cause.** The store and the listing each had a rule for hidden names, and only the listing's knew that `_KEY=VALUE` is a partition.

**Fix.** Both use `store/hidden_names.h`.

**Test.** `test_a_partition_with_an_underscore_is_no_link_to_nothing`.

**Cost.** None.
