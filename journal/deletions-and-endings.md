# What proves each deletion and each ending (overruled by [the verdict](verdict.md))

Any call may land late, so a deletion is safe only if its name is never needed again. This covers the C++ program's shared store.

| Deletion | Proof |
|---|---|
| A table's old files (`delta::Clean`) | No retained or queued version names them, by a log that is read again after they are announced. [Unknown readers](bugs/clean-missed-queued-readers.md) have only the retention. A job's ending counts once the log [has the version that it pinned](bugs/half-restored-table-lost-files.md) |
| A job's unused parts (`DeleteLeftovers`) | The names are its run's. Its marker goes first, and the log shows no version and no open attempt |
| Lists of doomed files | They are named by content, and all their files are gone |
| A `.parquet` output's parts and marker | The names are its run's, which has ended or has no open attempt. The file refers to none |
| The note of an attempt | The store has [turned that write down](bugs/refused-upload-held-a-cancel.md) |
| An Iceberg job's parts | Its stored offer lacks them, or it has a stored failure and still its marker |
| A draft's marker | Its plan was never sent or was turned down, or another run has the id |
| Progress, working files, waypoints | They can be made again |
| A queue's entry | The ending is stored. A very late deletion could hit the next run, which `wait` or a retry queues again |
| Plan, outcome, ending (`Expire`) | Ended, out of the queue, and with no parts left. These names are [used again](bugs/late-calls-harmed-the-next-run.md) |
| Temporary files of an upload, `clock`, `.sync` | They hold nothing that was confirmed |

| A client hears | The record |
|---|---|
| Accepted | `plan.json` and the queue's entry |
| Committed | The output's entry, footer or offer, and `ending.json` |
| Failed, cancelled, superseded | `ending.json`, once no attempt is open |
| Cancelled before acceptance | An ending, and a plan with nothing to run |
| Refused | The latest epoch and no draft's marker, or else [such a plan](bugs/refused-job-committed.md) |
| No such job | No plan in a confirmed state folder, under the latest epoch |
