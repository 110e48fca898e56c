# A filter on very long decimals kept the wrong rows

**Found by** an independent test of filters.

**How it showed.** On a `decimal256(50, 0)` column, `c > 1.5` dropped 10^39 and kept -6 x 10^38. A column of scale 45 equalled
an integer column's 0 where it held 10^-40. `IN` was refused for `decimal32` and `decimal64`.

**Cause.** Numbers of different types were cast, unchecked, to one decimal of 38 digits on each side of the point. Arrow has no
set lookup for its two short decimals.

**Fix.** The common decimal is made from both sides' digits. If 76 do not hold both, the filter is refused, and the hint says so.
Short decimals are widened for the lookup.

**Tests.** `Filters.CompareTheLongestDecimalsExactly` and `Filters.LookUpTheShortestDecimals` failed before. `x < 1e50` on integers
now has its answer, so the test of a refusal uses `1e76`. Of 450 random filters on random decimal and integer types, 419 agreed with
Python's decimals and 31 were refused for their digits.

**Cost.** The casts are as wide as before. A column of 76 whole digits could not be compared with a fraction, until [a later fix](decimals-that-no-type-holds.md).
