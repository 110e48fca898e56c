# `status` and the metrics misled after a takeover

**Found by** independent checks of clients' records under faults, and by reading the code near those bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A replaced leader answered `status` | It was cut off from the store and from its successor | It says that it has not read the store lately, and the client then prefers a later epoch. It steps down if a worker follows one |
| An ended job was not listed | `clean` took it off the queue before the history had it | Only a leader takes a cluster's job off the queue |
| The same, with no `clean` | A late write replaced the history | The leader looks for such a write every 4 s, and merges it |
| A refusal was not listed | The leader answered before it saved the history | It waits up to 1 s for that |
| Fifty refusals made a history of 48 MB | Each quoted a whole filter | The history keeps a long message's two ends |
| The alert missed a job that failed in the queue | A job that never started reported 0 s | It reports its time in the queue |
| A late file stayed in `progress/` | The job's last leader did not know that it had taken over, or was itself replaced | It knows, and a new leader also sweeps the jobs of the last hour |

**Tests.** `TakeoverTest`, `History`, `Clean.LeavesAClustersEndedJobInTheQueueForItsLeader` and `tests/e2e/failures/test_takeovers.py`.

**Cost.** New fields in heartbeats and answers. A refusal takes a write and a read longer. While the store is down, `status` waits up to 2 s for a silent standby.
