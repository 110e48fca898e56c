# A leader that alone got status 503 from a bucket never yielded

**Found by** an independent test with a proxy before one coordinator.

**How it showed.** A job waited for the store without end, beside a sound standby and sound workers.

**Cause.** The leader took every 503 for a busy bucket, so no standby was asked. Only a second node can tell the two apart.

**Fix.** The leader also names a table whose bucket has refused every request of its looks for 10 s. A standby takes over only if
three looks in a row meet no refusal at all, and again at a plea 13 s later. Such a table is still not dead for the queue.
It is named only while the refusal is fresh, since looks at other busy tables take about 20 s each.

**Tests.** `BucketTest`. `ThatIsBusyForTheLeaderAloneMakesItYield` failed before. The three that keep the leader passed with 100 seeds.

**Cost.** A standby makes three looks in place of one, and is slower to relieve a leader while the bucket throttles the standby too.
Each refused call takes about 20 s of retries. So on real processes the job committed after 49 to 60 s (14 runs). In the simulator's
test it takes about two minutes, and we did not find out why.

**What failed.** Without the second look at once, one of eight real runs had no takeover in 130 s. With three tables refusing,
the pleas can miss the standby's window.

## Still open: a leader that alone cannot write

If its reads work, and only its writes meet a passing fault, the looks find nothing (`KnownIssueALeaderThatAloneCannotWriteItDoesNotYield`).
We weighed three cures, and built none:

- Plead as for a stuck job. The standby only reads, so leaders would take turns at a full or throttled bucket.
- Make the look write. A plea does not say whether its table is an input, so that needs a change of the protocol.
- Let the standby put the job's marker if absent. A late request could bring back a marker that the job's end has deleted.
