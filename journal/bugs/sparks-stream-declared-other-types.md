# A Spark frame's strings were garbled, and a null struct beside a timestamp was refused

**Found by** independent tests of the clients and connectors.

**How it showed.** Under `spark.sql.execution.arrow.useLargeVarTypes`, a join committed with the ids `''`, `m0`, `''`, `m2`
for `m0` to `m3`. A frame with any timestamp column and a struct that an outer join had left null was refused.

**Cause.** PySpark's stream declares a schema that its batches need not have, and Arrow's C interface checks nothing. For
timestamps Python declared one itself, and Arrow's cast to it rejects the nulls under a null struct.

**Fix.** Every Spark frame takes its types from its first batch, so nothing is declared or cast.

**Test.** `large strings` and `a null struct beside a timestamp` in `tests/python/test_spark_frames.py`.

**Cost.** None.

**A second test** found that times then had the session's zone, so filters were refused and polars could not read `GMT+8`. They are labelled UTC again,
without a cast (`timestamps` in that file).
