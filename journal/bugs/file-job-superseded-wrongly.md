# A job for one file ended as superseded, or failed, when it should have committed

**Found by** independent tests of commits and of a fleet under faults. The last case was a documented limit.

**How it showed.** A job exited 6 because of a later one that had failed and written nothing. A job whose file readers had
seen exited 6 after a takeover. The slower of two equal commands exited 4. The rerun of a killed job with no queries erased
rows that another job had written since.

**Cause.** A claim was stored before the write, and nothing recorded the write itself. Rows were looked for only before the
outcome was decided.

**Fix.** Claims are no longer written. The file's footer names the last 100 jobs that wrote it, and has the last one's
report. Only a job that is there supersedes another, and a job that finds itself there has committed. Rows are looked for
again once the upload has begun. A file of an earlier release has no such footer, so its claims are still read.

**Tests.** `tests/job/order_test.cc`, and `test_the_slower_of_two_equal_commands_succeeds_too` in `tests/e2e/outputs/test_order.py`.

**Cost.** The footer grows by some kilobytes, and is read a few times in each job. Two runs no longer give the same bytes.
