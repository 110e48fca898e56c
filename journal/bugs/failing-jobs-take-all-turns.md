# A few jobs with failing outputs took all turns

**Found by** an independent test of recovery, at `c703876`.

**How it showed.** Five jobs wrote to a bucket that refused writes. A sound job behind them had not started after 520 s.

**Cause.** A job that gave way got its place back after a time on the clock. The other failing jobs' turns filled that time.

**Fix.** Only the time in which a job runs without a fault counts.

**Tried on paper.** Giving the place back whenever some job ends lets all failing jobs in between any two sound ones, and their
turns double each time. Letting only one in lets the oldest starve a job whose output has been mended.

**Test.** `TurnsTest.ASoundJobWaitsForOneTurnOfEachFailingJobAhead` failed before. Its neighbour checks that a mended job still
gets its turn.

**Cost.** None on the path of rows.
