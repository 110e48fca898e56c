# A partition's types were mixed, or not converted

**Found by** independent tests of commits and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Five seconds were 5 in one partition and 5,000,000 in the next | Types were compared after a duration had lost its unit | The column's metadata has its units, and others are refused |
| A duration after an `int32` night ended with exit code 1 | It was taken for an integer, which Arrow cannot cast it as | It is refused at admission |
| A queued `int32` night failed at its commit, after an `int64` one | Types were fitted only to what the table had at admission | Whenever a job starts or goes on, its types are fitted again. If they no longer fit, it gets a revision of its plan |
| `int64` values of 0 to 6 did not fit `decimal(12,2)` | Arrow's cast goes by the type's width | It goes by way of the widest decimal, and so by the values |

The first fix for queued nights took the types of the jobs in the queue. An independent test of commits showed that a
job which was then cancelled, interrupted or empty still decided them, so that sound jobs failed. Only the table counts now.

The second fix put off the planning of a job that was submitted behind one with other types. An independent test of that
fix showed that a job still failed if a later one passed it, by priority or while it was interrupted. The revision took the
place of that mechanism. A deposed leader may still decide on the parts of the earlier revision, so an outcome names the
types of its parts. An earlier version's plan is upgraded first: a further test showed that its revision escaped the upgrade's checks.

**Test.** `tests/e2e/outputs/test_output_guards.py`.

**Cost.** None on the path of rows: the second cast runs only where the first has failed. A job for a partition reads
its records and its table's log once more when it starts.
