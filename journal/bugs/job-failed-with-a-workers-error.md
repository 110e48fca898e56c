# A job that was at fault failed with a bad worker's error

**Found by** the simulator, in two seeds of about 20,000.

**How it showed.** An input was overwritten while one worker of four had lost its scratch. The job failed with "no such device", and did not name the file.

**Cause.** Two workers had failed, each in its own way, and the plan needed three. The job was then ended at once, with either error.

**Fix.** While errors differ and other workers can try, even suspended ones, they get up to 15 s to try the same tasks. The first error that they share is the job's.

**Test.** `CrewTest.TheOthersTellWhichOfTwoErrorsIsTheJobs`.

**Cost.** Such a job fails up to 15 s later if the others cannot try.
