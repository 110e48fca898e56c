# Python changed packed vectors beside a row of floats, and in a series of objects

**Found by** an independent test of the fixes to the Python package.

**How it showed.** One row of NaN among rows of bfloat16, in a list or a frame, made all 100 queries miss their own copies. A polars
series of objects was joined on their addresses.

**Cause.** NumPy and Arrow promote all rows to floats, which the program takes as numbers. Only polars' frames were checked for objects.

**Fix.** Under a `vector_type`, a row of integers that would become floats is refused. A series is checked like a frame.

**Test.** `test_a_row_of_floats_makes_no_numbers_of_bfloat16`, `test_a_polars_series_of_objects_is_refused`.

**Cost.** One look at each row of such floats, under a `vector_type` only.
