Overruled in part by [one ending for tables and files](one-ending.md): parts are made again, a file can withdraw, and a lone process is a witness only beside its plan.

# One verdict ends each job

## The problem

About a hundred entries in [bugs/](bugs) concern how a job ends. The decision lay under `--state` and the result in the
output, and either could be restored, moved, deleted or unmounted without the other. Release 0.3.0 told those cases apart by
notes of each attempt in both places, by inodes and birth times, by the stamp of a file in the queue, and by watching the mounts.
Each guess had a case in which it was wrong:

- After `--state` was rolled back, or the table was moved, `cancel` called a committed job cancelled.
- It did so too after the manual's restore, if the leader had died just after accepting the job.
- In the middle of a restore, a rerun or `clean` deleted committed files.
- Without a cluster, a retry of Monday's `--job-id` replaced Tuesday's `.parquet` file.

## The options

| Option | Result |
|---|---|
| One more guess for each case | That was the method so far. A third of the later bugs came from such fixes |
| Decide only in the output | A job whose output is down or deleted could never be cancelled |
| Decide only under `--state` | A restore of it forgets a commit that is on its way |
| **The outcome proposes, and its write-once copy in the output decides** | Chosen. Without proof, the answer is "unknown" |

`src/job/ending_rules.h` has the states, the invariants and both pure functions. `tests/job/ending_model` calls those in every
order of steps. Four simpler forms broke a promise in a model, before any code was written:

| Simpler form | What happened |
|---|---|
| Calls go by path | A flapping mount put the entry and the parts in different folders |
| An unknown job leaves the queue | After a moment's bare mount, nobody published a detached job |
| Endings are only a cache | After the output was restored, a failed job committed |
| One id names the output | A restore kept the id and lost a turn, so an earlier job replaced a later one |

## What the program showed that the model had not

| First form | What happened | Now |
|---|---|---|
| Any tag with a larger turn supersedes a job | One wrong clock would supersede every later job | Up to the pinned version, only the last tag counts |
| Parts go only under a verdict | A full disk takes none, so a cancelled job could not free it | An abort that meets a refusal frees the parts first, and keeps the marker |
| A draft that lost its id gets an outcome | That expires with the id, so it proves nothing | Only its marker goes |
| Only the ending holds the folder | A draft pinned one folder and marked another | Accepting holds it too. A new one is made, held and read again |
| A job without its marker is superseded by what its path shows | False in 1% of the simulator's seeds with moves | It fails or is unknown |
| A process holds its output's parent, and never looks by path | It reported a commit that a later mount hid | A try opens the folder by path. It waits if only the old one has the marker |
| A try looks for the marker by path before it commits | A copy of the folder has the marker too, and a mount could come after the look | Before each move, of which the last is to tell the ending, the path must name the very folder that is held. Otherwise the next try holds the new one |
| A file's job without records is superseded by any later turn in the footer | False in 3 of 1,500 seeds, whose committed file had been moved away | If it has proposed to commit, the footer must also name the job that it pinned. So a file's first job stays unknown |
| `clean` deletes all records of a file's job that it gives up | A live job then ended as unknown, and its retry was a new job that replaced a later result | Under the verdict "commit", a job with an id is left to finish for a week. The next row has the rest |
| Such a job keeps its ending until its own command hears it | A second retry, a retry that was killed, and a twin each started a new job | A job with an id that did not commit keeps its ending, whoever has heard it, for the retention period and at least a week. So a failed id is used up, as for a table |
| A full footer is no answer | A job that was killed before 100 later ones could never end | It matters only under the verdict "commit" |
| A witness is whoever did not find `jobs/<job>/` | A backup can have only the queue's copy of a plan | It lists the queue too |
| A rehearsal only assembles the file | A disk that damaged it was found after "commit" | It also syncs it and reads it back |
| `clean` copies the outcome of a job that it gives up | It would have to void an entry that nobody had begun | It writes "abort", and voids only under "commit" |

A leader that has never seen a job's marker proposes no abort, and nor does one that finds the log short. The job
shows as unknown, and goes on if the output returns.

## The cost

- A commit replays the log once, where it did so twice. It writes one verdict, and no notes of attempts.
- Each job leaves its verdict in the table for good, with its list of parts.
- After a restart nobody is a witness, so a job whose output is gone can be stopped, but not called cancelled.
- The calls through a held folder need `/proc`, as `--serve` already did.
- `src/` hardly shrank. The guessing went, and the hold, the rehearsal and the footer's ids took its place.

## What it assumes

- The store honours conditional writes, and shows what it has acknowledged.
- A restore stops every node, and no earlier write lands after it.
- A backup copies `_data/` again after the log, and a `.parquet` file before its side folder.
- `VACUUM` spares running jobs, and nobody else edits the records.
- A table's first job has pinned no version. So its rerun in the middle of a restore can start a new log.
