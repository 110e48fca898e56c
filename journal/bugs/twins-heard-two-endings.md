# Two commands with one id heard different endings

**Found by** the simulator, and then by an independent test that paused one of two commands.

**How it showed.** One command committed and the output was moved. The other then reported `failed`. With no fault at all, the slower
one called a file's committed job unknown, and exited with 4.

**Cause.** A process without a cluster counted as a witness that no outcome was lost, although its records lie in the output and go
with it. And a try read the history before the marker, which a twin deletes after its commit.

**Fix.** Such a process is a witness only if one folder has both its abort and its plan. Nor does it otherwise trust a verdict
without the marker, which `clean` may have written for its late parts. A try that misses the marker reads the
history again before it says "unknown". The error "another process ran the same job" is gone.

**Tests.** `test_a_slower_twin_hears_the_commit_or_nothing`, `TheSlowerHearsTheCommitWhereverItPauses`, and `FindsTwinsThatHearTwoEndings`.

**Cost.** Without a cluster, a job whose table is dropped exits with 4 after its patience, where it exited with 3. Its late parts wait for `clean`.
