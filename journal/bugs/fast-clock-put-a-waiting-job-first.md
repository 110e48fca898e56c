# A job that waited was put before one that had been accepted

**Found by** the simulator: seeds 18307, 40873, 86048, 91237 and 95566 of 100,000. The fault came with [the new order](earlier-job-replaced-a-later.md).

**How it showed.** A job was submitted 0.08 to 0.17 s after another one for its output, which had been accepted by then. It ended as superseded by that one.

**Cause.** In each seed a stalled call or a pause kept the job at the leader for 4 s or more. Its place is the store's time less its age, and the leader's clock,
which measured that age, ran a few percent fast. A real clock does so only while it is corrected, but `--min-workers` can wait for hours.

**Options.**

| Option | Why not |
|---|---|
| Allow for a wrong rate in every comparison | A job that waits an hour could replace one that came minutes later |
| Measure the age by the wall clock, or by the client's latest request | Only the simulator makes those clocks better than the leader's. A late request would also move the job back |
| Read the store's clock before anything else | That takes a write, and an output may be touched only after the checks that stalled |

**Fix.** The leader notes when it acknowledged each of its last 1,000 jobs. A job comes after those for its output that were acknowledged before it first asked.
One clock orders its own events at any rate. The place moves by at most a tenth of the age, so a time from a wrong clock cannot carry it far.

**Tests.** `AFastClockDoesNotPutAWaitingJobBeforeOneThatWasAccepted` and `AJobThatIsKnownToBeEarlierOutweighsADriftButNoMore`.
The five seeds pass, with the same events as before up to the commit.

**Cost.** None that the store sees.

**Left.** The rate still counts where the other job was acknowledged by another leader or process, or under another spelling of the path, or came after this one.
