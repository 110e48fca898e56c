# Python objects that Arrow changes passed the guards in five more forms

**Found by** an independent test of the Python client. `fbaab8e` has all but the rounded integers.

| How it showed | Cause |
|---|---|
| A vector given as `[masked_array]` was scored with the value under its mask, and a dict's masked values were carried | Masks were looked for only at the top |
| A masked array of integers was rounded past 2^53 | Its gaps were filled with NaN |
| A set of float16 and integers was cut to integers | The search for half floats skipped sets |
| `timedelta64` arrays all took the first one's unit | Nothing checked that |
| Times in a `Categorical` or in a wide frame's index were cut to dates, so `match_on` found wrong neighbours | Those went straight to Arrow |

**Fix.** Every pandas column, category and label now goes through `_cells.py`. It has one walk over all the containers that Arrow knows, which serves both masks and half floats.
Masked integers become nulls, and durations of two units are refused.

An independent test of that fix found that it refused jobs for an index level that they did not read, or a category that no row had. It also found older faults: a `pd.cut` column
refused every job, and floats, dicts with bytes for keys and units such as `10s` passed among times. All are mended. A wide frame's labels are handed over a piece at a time, since a further test found
that long categories took 1.5 GB otherwise.

**Tests.** Those in `tests/python/test_unchanged_values.py`, from `test_numpys_values_are_carried_from_any_depth` on, and three cases of `test_mixed_times_are_refused_at_any_depth`. They failed before.

**Cost.** Vectors as Python lists take one more pass. For 200,000 x 64 on a loaded machine, Python's CPU seconds were, alternately:

| Form | `fbaab8e` | Now |
|---|---|---|
| A frame of lists | 0.63, 1.19, 0.64 | 1.73, 1.72, 1.07 |
| A list of lists | 0.70, 1.07, 0.73 | 0.82, 1.10, 0.77 |
| A series of arrays | 0.14, 0.13, 0.10 | 0.13, 0.11, 0.12 |
