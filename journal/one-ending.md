# One ending for tables and files

## The problem

[The verdict](verdict.md) held for a table that one process ended at once. Independent tests found where it did not: with twin
commands, with a `.parquet` file, and with time between the outcome and the commit.

The model had none of those, so it was extended first: twins whose records go with the output or with their tidying, a job that may
replace no rows, parts that are lost between tries, and a file's abort across a restore. These are its findings with the rules of 0.4.0.

| World | Broken promise | States until found | With the new rules |
|---|---|---|---|
| Twins, and the output is deleted | Two endings, for all three kinds of output | 2,154 | All hold, in 5,771 |
| Twins, and one tidies between the other's reads | "Unknown" beside a history that has the job | 1,067 | 1,713 |
| An empty job, and rows arrive | A file's job never ends | 4,374 | 8,397 |
| A part is lost between tries | A file's or an Iceberg job never ends | 26 | 70 |
| The records are restored after a cancel | A file's job never ends | 1,178 | 1,709 |

The model's check of a table's parts always saw damage, which the program's did not. A test now plants that mistake, and each of the others.

## Damaged parts

| Option | Result |
|---|---|
| Abort the job | Right, but a damaged working file is promised to be made again, and a file's job often cannot abort |
| A second outcome | The outcome only settles commit against cancel, and that is settled |
| **Run the job again from its progress, and publish any sound parts of the run** | Chosen. The rows are a function of the snapshots. It also serves a job whose real plan a restore took |

A leader trusts the workers' check of the parts on its first try, and on later ones until the wait has cost as much as reading them at
50 MB/s. So a passing fault does not make one node read a large result. Any other process reads all parts before it publishes.

## Withdrawing a file

An upload may land long after its sender has died, and only a new version of the file stops it.

| Option | Result |
|---|---|
| Rewrite the file with a footer that voids the run | It rewrites the user's file for a job that failed, and must invent one where there is none |
| A write-once "withdrawn" beside the verdict | A publisher that has looked for it and then paused still lands |
| **The verdict names the version that it may replace, and a spent one gets a successor** | Chosen. An undisturbed commit writes nothing more |

So a job stays unknown if the file is unchanged since its verdict, its parts are lost, and its inputs are too. No record can help there:
the store shows the same whether or not a request is on its way. The next job for that file ends it. A `cancel` of a job that has proposed
to commit and lost its parts is unknown too, since that job can still make them.

A first form wrote "abort" for a table's unfit parts in place of "commit" and a void entry. The model found a false ending: on S3 that
write lands late in a dropped table's successor, after another try has committed, and confirms the abort of restored records. Tables
therefore void. A file has no such choice. It takes a late write, a second try that commits, a deletion and a restore all together.

## Rehearsing the last write

| Option | Result |
|---|---|
| Send the file with an `If-Match` that must fail | MinIO takes it if there is no such object, which would publish before the decision |
| **Send it as the part of an upload that is then dropped** | Chosen. It can replace nothing. It may need other rights, so a denial is [checked on a neighbour](bugs/jobs-that-could-not-end.md) |

## A table that was made anew

A leader that did not accept a job cannot know that its records were not restored, and the old table may have been moved with the
commit in it. A worker that comes with the job's plan proves otherwise, since a restore stops every node. So such a job fails once
another table is in its place. One that never ran, or whose workers restarted too, stays unknown until it is cancelled.

## The cost

- Without a cluster, a job whose output is moved or deleted exits with 4 after its patience, where it exited with 3.
- A commit on a disk writes and deletes a reserve of at least 64 KiB. On S3, a file of one request is sent twice, in three more requests,
  and a table's first commit takes two more.
- A job with an id that has no records reads its table's log once more. A footer grows by about 70 bytes with each such job, for good.
  Hashes would take a third of that, and lose the `run_id` and the turn.
