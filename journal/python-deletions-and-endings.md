# What Python deletes, and which endings it tells

Several bugs came from deleting by a partial view, so we listed each place. A star marks those that had no proof.

| Deletion | Why nothing needs it |
|---|---|
| Iceberg parts (`_delete_unused`) * | The job was withdrawn or its turn has come, and no snapshot of a whole list has the file |
| Iceberg parts, by the program * | No proof is possible without the catalog, so it no longer deletes any |
| Offers (`sweep`) | The table's turn is later, so it can never be committed. Its absence condemns nothing |
| A try's manifests (`discard_if_lost`) | A rival snapshot or a new column is seen, which the try's requirements rule out |
| Copies, and a result without `out` | The folder is this call's alone, and the call is over. A job that could not be cancelled fails |
| A block's cluster and records * | The block is over. Each `skipped_list` that a result gave is spared |
| Both, by a guard * | Python's end of a pipe has closed, and no timeout ends the read |
| `node.json`, a log's copy, long options | Private copies that have been read |

| Ending | Its record |
|---|---|
| Any of `join`, `index`, `wait` and `cancel` | The program's report. Without one it is a bare `Error`, which claims no ending |
| Committed to Iceberg * | A snapshot of the run in a fresh load, with synced manifests |
| Committed, but expired * | The table's turn names the run, and all snapshots were asked for |
| Replaced by a later job | The table's turn is later. It cannot tell whether an expired snapshot once had the job |
| Unknown, with `UnavailableError` | None. The hint says that it may have committed |
| Ctrl-C * | The program's exit code. After that, a warning says that it was not cancelled |
