# The late parts of a job without a cluster stayed after its output was moved away

**Found by** an independent test of [the fix for such parts](late-parts-were-strangers.md).

**How it showed.** The job goes on writing parts under the old name, and then fails. Later jobs worked, but `clean` kept those
parts whatever the retention, and called the job unfinished. A cluster's parts go if `clean` is given `--state`.

**Cause.** The records of a job without a cluster lie in its output, and went with it. The job stores its ending under the old
name, but `clean` looked at an ending only by way of the plan.

**Fix.** An ending that names that very run, as failed or cancelled, now counts alone. It only proposes: the log still judges each
file, and without the job's probe the parts stay until there is a table and the retention has passed.

A job that was killed before it failed left parts and nothing else. So does a table whose data has been restored, and whose log and records have not yet.
A job without a cluster therefore looks for its marker before each part, and leaves a note if that is gone. The note counts as such an ending does. That costs one request for each part.
Only a part that was under way at the move has no note, if the job is killed before it begins another.

Two other signs were considered, and neither is safe. A log that is there may lack its end, as while it is copied back entry by entry. And an entry that is
newer than the parts does not rule out a later one for them, since a job can be interrupted for days. A wrong guess would delete a night to free some disk.

**Tests.** `tests/e2e/outputs/test_moved_outputs.py`.

**Cost.** One more read for each job that has files and no plan.
