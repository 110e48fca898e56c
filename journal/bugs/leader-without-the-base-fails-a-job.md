# A leader without the inputs failed a sound job at its commit

**Found by** the simulator: seeds 51262, 33913 and 73942 of 100,000, at 88da9d8.

**How it showed.** A standby that lacked the inputs' mount took over. The job failed with "was changed or deleted while
the job was reading it", though nothing had changed.

**Cause.** If the workers scored no pair, the leader reads the base to see whether it is empty. It stored any lasting
error of that read as the job's outcome.

**Fix.** Such an error is now handled like one of the output: the job waits, and a standby takes over. The last try,
after 10 s, is put off while the leader lacks an input, until the workers say that they do too.

**Test.** `NoBaseRowTest`.

**Cost.** A job whose base really changes just then fails 10 s later, and 10 s is counted anew by each standby that tries it.
