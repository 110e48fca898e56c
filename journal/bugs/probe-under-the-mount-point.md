# A share that was gone for a moment failed the job that was being accepted

**Found by** the simulator: seed 65336 of 100,000, at 88da9d8.

**How it showed.** A lone coordinator lost its shares for 0.12 s. The job was accepted, and failed with "a worker does
not see the job's folder".

**Cause.** The probe was written in that time, to the coordinator's own disk. Only with standbys are the workers asked for it.

**Fix.** Before it accepts a job, the leader checks its state folder and then looks for the probe. If that is missing,
the client is told to try again.

**Test.** `AJobWhoseProbeWentToTheBareMountPointIsDraftedAgain`.

**Cost.** Two small calls for each job whose output is not in a bucket.
