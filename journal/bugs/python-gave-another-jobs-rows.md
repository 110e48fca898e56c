# A Python result gave another job's rows

**Found by** an independent test of the clients.

**How it showed.** `wait` for a job whose `.parquet` output a later job had replaced gave the first job's report with the
second job's rows. So did a result whose Delta table had been removed and made anew.

**Cause.** Python took whatever file, or version of that number, was there when it looked.

**Fix.** A `.parquet` output's footer now names its run, as a Delta commit does. Python compares that with the
report's `run_id` on every read, and raises `InputError` if they differ or the output is gone.

**Test.** `tests/python/test_own_rows.py`.

**Cost.** Two small reads of the log entry. Two runs of one job no longer give a file of the same bytes, only of the same
rows. Python does not read the `.parquet` output of a job that an earlier release ended, since it names no run.
