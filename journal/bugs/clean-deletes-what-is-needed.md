# `clean` deleted what was needed

**Found by** independent tests of the operator's tools and of indexes.

| How it showed | Cause | Fix |
|---|---|---|
| The current files of a table whose log was still being restored, or of the original of a shallow copy | Any ending, of any output, counted as "not published" | A committed job counts as ended only once the log has reached its version. Records of another output, and folders that are links into another table, permit nothing |
| The deletion vectors of a restored index version | Companions went by job, not by the log's actions | `delta/needs` reads vectors and companions from every retained version |
| A queued join's index | Only writers were considered | The oldest version that a queued plan reads is retained |
| Another tool's file in a job's folder | Everything there counted as the job's | Only names that jobs write are deleted |
| Files that the listing had left out | A job was given up only under `--delete` | Both runs choose the same jobs |
| A running job was cancelled | Its age went by the cleaner's clock | It goes by the store's |

**Tests.** `tests/e2e/outputs/test_clean.py`, `tests/delta/clean_test.cc` and `tests/job/withdrawal_test.cc`.

**Cost.** A part that comes after its job has ended now stays for the retention period. A new kind of companion must be added to `KindOf`, or it is never deleted.
