# Dates and times in Spark's legacy calendar were shifted

**Found by** an independent test with Spark 4.3.

**How it showed.** 0001-01-01, written in Spark's `LEGACY` mode, was carried as 0000-12-30, and a filter for it kept no row.

**Cause.** Such files count days before 15 October 1582 by the Julian calendar. The footer says so, by Spark's version or by the notes
`legacyDateTime` and `legacyINT96`, and we did not look.

**Fix.** `src/table/parquet/spark_calendar.cc` converts dates, and times of a file whose zone is UTC or not noted, at any depth. Bounds that reach back
that far are not used. For other zones Spark uses tables from Java's two time libraries, which differ until 1900. We do not have those, so a job that
reads such a time fails and names the cause. Refusing all old values was simpler, but 0001-01-01 is a common stand-in for "never".

**Test.** `tests/e2e/inputs/test_spark_files.py`. By hand, 800,000 consecutive days up to 1970 equalled Spark's own reading, as dates and as INT96, microsecond and
millisecond times, also in lists and maps.

**Cost.** One pass over such columns, in legacy files only. Carrying two of them for 800,000 queries took 0.49, 0.50 and 0.40 s, against 0.54, 0.57 and 0.36 s at `fbaab8e`.
