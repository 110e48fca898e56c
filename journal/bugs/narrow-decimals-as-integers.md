# No decimal32 fitted into an int64 column

**Found by** an independent test of the connectors.

**How it showed.** A night with a decimal32 column failed with "Integer value out of bounds", even for 0.

**Cause.** Arrow's cast from a decimal to a wider integer refuses values that fit.

**Fix.** `CastValues` first widens decimals of 32 and 64 bits to 128.

**Test.** `test_a_narrow_decimal_goes_into_wider_integers`.

**Cost.** One more cast of such a column.
