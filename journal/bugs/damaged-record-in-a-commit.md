# A damaged record in a commit hangs the job and its `cancel`

**Still open.** No cure was built.

**Found by** an independent test of [the fix for damaged plans](damaged-plan-of-a-queued-job.md).

**How it shows.** The leader dies in the commit, and a record is cut short. The job stays running, and `status` names the file. No row is wrong.

| Record | Cause | The cure that was weighed |
|---|---|---|
| The later plan of a `.parquet` job whose last write had begun | That write may still land, and nobody can repeat it without the plan | Removing the write's temporary file. A withdrawal would have to forbid attempts first, and so give up the job's chance. It needs a new call of the store, and does nothing for S3 |
| `outcome.json` | It is the decision, and has no stand-in | Going by the output. That tells only of a job that is there. A paused leader may still publish any other |
| `ending.json`, which fails `clean --state` too | It has no stand-in | Working it out again. The record is written once, and a client may have heard another ending |

**Test.** `tests/known_issues/test_damaged_records.py`, which is expected to fail.
