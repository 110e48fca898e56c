# An ended job vanished from `status` after a takeover

**Found by** an independent check of clients' records under faults.

**How it showed.** The write of `history.json` met errors as a job failed, and the leader was killed. `status` no longer listed the job, though `wait` knew it.

**Cause.** The job left the stored queue while the history was still being saved, so for a moment neither had it.

**Fix.** The job leaves the queue only once the history is saved. The next leader finds it in one or the other.

At first the whole clean-up waited. An independent test of that fix showed that a cancelled job then kept a disk full, since the history needed the room. Its files now go first.

**Tests.** `AnEndedJobIsListedAfterALeaderIsLostBeforeItSavesTheHistory` and `AnEndedJobFreesItsRoomWhileTheHistoryCannotBeSaved`, of `CoordinatorTest`.

**Cost.** One more read of the plan as a job ends.

**Limit.** A refusal, and the cancel of a job that was never accepted, have no place in the queue. They can still miss the list in that moment.
