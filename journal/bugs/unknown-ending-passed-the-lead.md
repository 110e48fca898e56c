# An unknown ending passed the lead to and fro, and `wait` never exited

**Found by** an independent test of endings.

**How it showed.** A queued job's table lost its log. Two coordinators took over from each other twice a minute, and each
takeover began the client's patience again.

**Cause.** A standby took the sight of the marker for proof that it would do better.

**Fix.** It must also read the history and be able to write it. If the same job is stuck under both all the same, its
pause doubles with each takeover. The client counts from the first "unknown" until the job has had no fault for 10 s.

**Test.** `test_no_standby_takes_over_for_a_fault_that_it_meets_too`.

**Cost.** A standby reads the log of a stuck job's table.
