# A decimal beside a float got another value

**Found by** independent tests of filters and keys.

**How it showed.** 15 was not 15.0, and `base.price = query.cents * 0.01` lost pairs. DuckDB's infinite date was not its infinite timestamp.

**Cause.** Arrow's cast of decimals is not correctly rounded. The two infinities were scaled like real times.

**Fix.** A decimal goes by way of its text, to the float's own precision, as a literal does. Infinities compare as such, and an interval
leaves them alone. In nanoseconds that value is a real time of 2262, and stays one.

**Test.** `tests/e2e/joins/test_comparisons.py`.

**Cost.** A conversion to text for each such decimal, and two tests for each time of mixed units. Not timed.
