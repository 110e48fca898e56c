# The expiry of old records harmed the next job with that id

**Found by** an independent test with late calls, and a review of [its first fix](late-calls-harmed-the-next-run.md).

| How it showed | Cause | Fix |
|---|---|---|
| An ended job was unknown, or ran again | A late deletion took its records, whose names the earlier job had too | Before it leaves the queue, its options and ending get a copy under its run's name |
| A paused `clean` erased an accepted job | It listed the records anew after judging them old | It deletes only the versions that it judged. The queue has a copy of the plan on file systems too |
| `wait` queued an ended job again | It read the plan before the expiry, and the ending after it | It reads the plan once more |

A conditional deletion would need no copies, but file systems have none, and an S3 server may ignore the condition.

**Tests.** `test_late_deletions_leave_an_ended_job_its_ending` and `ExpiryTest`.

**Cost.** One more record for each job with an id. A plan is written twice on a file system too. A new id takes one more listing.
