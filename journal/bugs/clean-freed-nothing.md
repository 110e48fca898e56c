# `clean` freed nothing in four cases, and a cancelled job's parts stayed

**Found by** independent tests of `clean`.

| How it showed | Cause | Fix |
|---|---|---|
| It failed on a full disk | It announces the files before it deletes them | After a passing fault, it makes room without a write, and starts again |
| A queued join kept all earlier versions | Any job was taken to keep files, as a refresh does | Only the jobs of an index are |
| So did a refresh that never reached the queue, or a late probe | A marker alone counted for a week or for ever | Past the retention, it goes if a later job has replaced the table. Its run is first stored as superseded, in case its plan lands |
| Parts stayed if their deletion was cut short | The marker goes first, and only that showed them to be unpublished | The file `_withdrawn` shows it until the parts are gone |

With no announcement, a refresh could bring back a file that is about to go. But its marker is older than the version that dropped the
file, so the second look finds it, and an index with an unfinished job then loses no published file. The last entry's time stands in for
the store's clock, which can only lengthen the retention.

**Tests.** The last four of `tests/e2e/outputs/test_clean.py`, and `Clean.ADeletionOfLeftoversThatIsCutShortCanBeTakenUp`.

**Cost.** A job that ends without a commit makes one more listing, write and deletion. `clean` reads the log once more, and again for each
marker that is alone.
