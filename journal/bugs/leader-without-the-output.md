# A leader that lost the output's mount blamed the workers, or hung

**Found by** an independent test of the control plane.

**How it showed.** With the mount gone, the job was scored twice, every worker sat out, and it failed. With the mount hung, it stayed at 100%. A standby saw the output in both cases.

**Cause.** The leader took an empty listing of the parts for the writers' fault. A call that never returns gave no error, so the job never counted as stuck.

**Fix.** If parts are missing, the leader looks for the job's probe, and without it sets the job aside for a standby. It asks for one too once a call on the output's file system has lasted 30 s. The standby looks for the probe beside its election, in case it hangs as well.

**Test.** `CoordinatorTest.ALeaderThatLosesTheOutputYieldsAndBlamesNoWorker`, `CoordinatorTest.ALeaderWhoseOutputHangsYields`.

**Cost.** None.
