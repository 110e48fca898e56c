# `verify` called a right night wrong when it lacked the job's record

**Found by** an independent test of the checking commands.

**How it showed.** The base had gained rows. `verify` exited with code 7 once another tool had expired the night's log entry, and
after a `RESTORE` to a version that `OPTIMIZE` wrote.

**Cause.** With no record of its inputs, a table was checked against their latest versions, and no change was looked for. A restored
job was known only by the folder of its files, which compacted files lack, so the last job was taken in its place.

**Fix.** `delta/origin` follows a restored file back to the entry that first added it. Without a record, an input counts as changed
if it is newer than the job, whose time outlasts the entry.

**Tests.** The last two of `test_verdicts.py`. Both failed before.

**Cost.** After a restore, `verify` reads the log entries back to the restored one.
