# A leader whose output hung kept the lead once the job had given way

**Found by** CI.

**How it showed.** The leader's mount of the output hung as a job ended. No standby took over, and the job never committed.

**Cause.** The leader offered only the running job to its standbys. Since [a silent output gives way](silent-output-held-the-queue.md)
after 20 s, the job no longer ran when its call had hung for 30 s.

**Fix.** A job that has given way is offered too.

**Test.** `CoordinatorTest.ALeaderWhoseOutputHangsYields`.

**Cost.** None.
