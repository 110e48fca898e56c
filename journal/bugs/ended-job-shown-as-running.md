# `status` showed an ended job as running

**Found by** an independent check of clients' records, in one poll. That run was not traced, but reading gave two ways.

| Cause | Fix | Test |
|---|---|---|
| A new leader found a stored ending, and held it back during the clean-up, as if nobody had heard it | It tells that ending at once | `ANewLeaderListsAJobAsEndedWhileItCleansUpAfterIt` |
| A leader answered from memory, while its rival had ended the job | `status JOB` looks for a stored ending first | `AJobThatAnotherLeaderHasEndedIsNotShownAsUnfinished` |

**Cost.** One small read for each `status JOB` of an unfinished job, which waits for it for at most 0.25 s.

**Limit.** A leader that cannot reach the store still answers from memory. So does the list of all jobs, for up to 2 s.
