# Each try of a job without its client left a probe

**Found by** an independent test of [the fix that lets such a job try without limit](waiting-job-was-lost-in-an-outage.md).

**How it showed.** A job waited under `--min-workers`, and its client had ended. When the workers came, `--state` answered every write with HTTP 500. After 120 s the output had 63 folders with only a probe.

**Cause.** Each try is a new run, which writes its probe and then its plan. After a passing fault the plan may yet land, so the probe has to stay.

**Options.**

| Option | Why not |
|---|---|
| Delete the probe of a failed try | If its plan lands late, that job has no probe, and fails |
| Let the tries share a run, or a draft | A later try that is refused would delete the probe of a plan that may yet land. An old draft also pins old inputs |

**Fix.** After a fault, such a job first repeats the write with which a coordinator checks `--state`. It makes a new draft only once that write meets no passing fault. Nothing is deleted.

**Test.** `OneWithoutItsClientLeavesOneProbeWhileTheStateTakesNoWrites` in `tests/cluster/coordinator/waiting_jobs_test.cc` found 84 probes before.

**Cost.** One small write for each such try.

**Still open.** The first try's probe [stays until `clean`](stray-progress-and-probes.md). Each try still leaves one if the fault spares that write, as when only the plan cannot be written.
`KnownIssueEachTryLeavesAProbeIfOnlyThePlanCannotBeWritten` shows that. A client that is alive leaves one a try too, until its patience ends.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
