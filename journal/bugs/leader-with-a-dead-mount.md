# A leader with a dead mount was never replaced

**Found by** an independent test of coordinators' mounts.

**How it showed.** The leader alone got ESTALE or ENOTCONN from a share. A job stayed at 100% beside a sound standby, and new ones exited with 4.

**Cause.** Standbys heard of lasting faults and of calls that hang. These errors are passing ones, though such a mount never heals.

**Fix.** After a passing fault of a job or a submit, the leader looks at its paths twice a second. One that fails every look for 10 s is named to
the standbys as a hung one is. Only reads of file systems count, so a full disk or throttled writes cause no takeover.

**Tests.** `ALeaderWhoseOutputDiesDuringAJobYields`, and the two of `HungShareTest` that begin with `OrADeadOne`.

**Cost.** Those looks, while a job has a fault and there is a standby.

**A mount that still answers `stat`.** An independent test of this fix injected the errors into every other call, and no standby took over. The look now
also opens a file, for the leader and the standbys alike (`ALeaderWhoseDeadOutputStillAnswersAStatYields`).
