# One bad worker stopped a small job beside a long one

**Found by** an independent test of the queue.

**How it showed.** A small job got the one worker of four that could not reach its bucket, and kept it.

**Cause.** A worker was compared only with those of its own job, and a crew of one has no others. A borrower that did
find its worker bad needed a second on top, and went back to the queue if the lender had none to spare.

**Fix.** The workers of other jobs count as spares that have yet to try this one, so a crew is judged as if its job ran
alone. A job that can get no more workers gives a bad one for a sound one. Failures on workers that it has given back
still count toward its verdict.

**Test.** `BadCrewTest` and `ABorrowerThatIsItselfAtFaultFails`.

**Cost.** A borrower that is itself at fault costs its lender the rows of up to three workers. In a fleet of nine or
more, it then waits for its own turn before it fails.

**Why that wait stays.** An error is the job's only once over a third of the fleet has met it, since fewer may all be bad. A worker serves one job at a time, so each of those
would drop the long job's rows. Lifting `kMostUselessLoans` would let any faulty small job cost the long one a third of its work in memory, and a lower count would let a few bad workers fail a sound job.
