# A small job stayed on one very slow worker

**Found by** the simulator.

**How it showed.** A job was planned for one worker, which was 64 times slower than the others and reported nothing
amiss. Three sound ones idled for 290 s.

**Cause.** Late tasks and stripes go only to other members of the crew.

**Fix.** A small crew takes an idle worker once its job has run for 15 s and four times its prediction, and another
whenever that time doubles.

**Test.** `SlowCrewTest.IdleWorkersRelieveIt`.

**Cost.** None for a job that is on time.
