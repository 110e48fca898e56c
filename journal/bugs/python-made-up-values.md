# Python made up values, and scored ids as dims

**Found by** an independent test of the clients and connectors.

**How it showed.** The missing values of a sparse pandas column became -2^63, 0 or True. A list of SQLAlchemy's or
sqlite3's rows had its id scored as a dim. bfloat16 in 16-bit integers was scored as numbers if one row was masked, or was
a list of zeros. Trying their kin showed three more: a pandas column of named tuples, a list of one-row frames, and an
object whose `__array__` gives a masked array.

**Cause.** Each guard listed what was known to be bad: tuples with `_fields`, and integers beside floats. `to_dense` casts
a missing fill value to the column's type.

**Fix.** `_bare_rows.py` turns the guards round. A row is bare only if it is exactly a list, a tuple or a range, or an
array, a buffer or a tensor without labels. The same walk gathers the rows' element types. A row that is not all zeros may
change its type only if neither type can be packed. Masked integers always stay integers. A sparse column is read as
categories are, by codes into its stored values.

**Test.** `tests/python/test_conversions.py` has the seeded properties: every holder of pandas keeps `isna` and the values
of every type, and no stand-in for a missing row changes what the others mean.

**Cost.** Other sequences, such as a subclass of `list`, are now refused with a hint. Matrices and Arrow's tables take
the same path as before.

**A second test** found that pandas' NaN for a missing packed vector was then refused, and that any list of text in a frame switched the check off.
Both are mended (`tests/python/test_frames.py`).

**Open.** An unread list of mixed types is refused beside packed vectors, unless their column is named. Skipping the check beside any column of bytes was
tried and undone: an id of bytes then let bit patterns be scored as numbers.
