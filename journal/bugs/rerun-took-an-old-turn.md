# A command without an id took the turn of an interrupted job

**Found by** an independent check of the order of jobs.

**How it showed.** A was interrupted, B was accepted, and A was typed again. A committed, and B then replaced its result.

**Cause.** The rerun took up A's job, turn and all, if nothing had been committed since.

**Fix.** It is [a new job](../who-a-job-is.md) if an unfinished one has a later turn for the same rows.

**Test.** `test_a_command_without_an_id_takes_no_earlier_turn`.

**Cost.** That rerun does the interrupted work again.
