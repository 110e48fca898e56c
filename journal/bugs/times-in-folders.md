# Times were cut to dates, and one time made two groups

**Found by** an independent test of filters and keys.

**How it showed.** Beside folders of dates, a flat file's timestamps lost their time of day. `--distinct-on` gave two rows for an hour that DuckDB and
pyarrow had each spelled in its own way.

**Cause.** Arrow's safe cast to a date drops the time. Groups went by the folders' text.

**Fix.** Such a cast fails the job. A group's folders are read by value if two of them spell one time or boolean.

**Test.** `test_times_are_not_cut_to_the_dates_of_folders`, `test_two_spellings_of_one_time_are_one_group`.

**Cost.** Timestamps in a column of dates are cast twice.
