# A leader without the output accepted a job while no worker was up

**Found by** an independent check of a record of clients' requests.

**How it showed.** The job's marker went to the leader's own disk. The workers came, found none, and the job failed,
although a standby had the mount.

**Cause.** Only workers were asked whether they see a new job's marker.

**Fix.** With no worker up, the standbys are asked, unless the output already holds a result. One that also lacks the
inputs does not count. Two coordinators that disagree cannot tell which is right, so the client is told to try again
until a worker settles it.

Workers that are up and give no answer counted as consent until [a later fix](accepted-under-a-mount-point.md). Asking the standbys then too was tried, and undone: a
paused worker beside a standby without the mount got sound jobs refused.

**Test.** `NoWorkerYetTest`.

**Cost.** If a standby lacks only the output's mount, the first job for an output is not accepted before a worker is up.
