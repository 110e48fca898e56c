# A partition was refused although its numbers fit

**Found by** an independent test of a week of nights.

**How it showed.** Integers after doubles were refused, and so were doubles after integers, or a decimal with one more zero.

**Cause.** The types alone decided.

**Fix.** The values decide, as they are written. Arrow rounds to single precision without an error, so such values are cast back and
compared. Decimals and floats still do not mix, since few of one are exactly the other.

**Test.** `test_later_numbers_are_converted_only_if_they_fit`.

**Cost.** A night that does not fit now fails at the first such part, and not at admission. Other numbers for a column of `float` take two
more casts. Not timed.

[A first night of nulls](first-night-of-nulls.md) was mended later.
