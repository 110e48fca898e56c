# After two quick restarts, a job was planned for too few workers

**Found by** the fault run.

**How it showed.** A leader heard five workers and was killed a second later. The next one planned a job for four. Its rows were right.

**Cause.** Until a leader had listened for the silent ones, it passed on its predecessor's count, even if it had heard more.

**Fix.** It passes on the larger of the two.

**Test.** `PassesOnNoFewerWorkersThanItHasHeard`.

**Cost.** None.
