# A filter was refused if two numbers together needed over 76 digits

**Found** while fixing [long decimals](long-decimals-in-filters.md).

**How it showed.** `amount > 1.5` was refused on a `decimal256(76, 0)`.

**Cause.** Both sides were cast to one decimal, and Arrow has none that long.

**Fix.** Such sides become bytes that sort as their values do: the whole part, and then the fraction in 76 digits. `--where` can rank those too.

**Tests.** `test_decimals_that_no_one_type_holds_are_compared_exactly` and `Filters.CompareTheLongestDecimalsExactly`.

**Cost.** None for other comparisons. These skip few row groups by their statistics. One number may still have only 76 digits.
