# An ended job vanished from `status` after a takeover

**Found by** an independent check of clients' records under faults.

**How it showed.** The write of `history.json` met errors as a job failed, and the leader was killed. `status` no longer listed the job, though `wait` knew it.

**Cause.** The job left the stored queue while the history was still being saved, so for a moment neither had it.

**Fix.** The clean-up, which ends with leaving the queue, waits for the history. The next leader finds the job in one or the other.

**Test.** `CoordinatorTest.AnEndedJobIsListedAfterALeaderIsLostBeforeItSavesTheHistory`.

**Cost.** The clean-up begins one small write later. Clients do not wait for it.

**Limit.** A refusal, and the cancel of a job that was never accepted, have no place in the queue. They can still miss the list in that moment.
