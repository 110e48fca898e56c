# A judge of commands

## The problem

Independent tests of 0.4.0 showed earlier jobs replacing later results, one id with two endings, and commits on a bare mount point. The simulator had passed
tens of thousands of seeds of `--endings`. Its judge follows *runs*, by their markers and records. Most of these bugs turn one job into two runs, each of which keeps every rule.
Its worlds also had no links, no second cluster, no command that gives up, and no command without an id.

## Options

| Option | Result |
|---|---|
| Teach the judge of runs about ids, links and two sets of records | Not built. It would repeat the program's idea of who a job is, which was the bug, and it would have changed with the cure |
| A second judge that sees only commands' answers and the output's rows | Chosen: `simulate --retries`. The cure changed markers, verdicts and footers, and this judge changed only in how a report says that it is gone |
| Real links in a temporary folder | Not built. All machines would share one view, so a link could not dangle for one of them |
| A hook for links in the program | Not built. The linker hands four functions of `std::filesystem` to the simulator instead |

Restores stay with the first judge, since only the records tell which answers a restore takes back. The story of a seed has dice of its own, so a pinned seed keeps its jobs,
kills and spellings when the program makes one more call.

## What it finds in 0.4.0

Of seeds 0 to 2,999, 1,937 fail at 8bcabce4. The two calls by which a command now looks at its output were left out. A seed stops at its first failure, so common bugs hide
rare ones. Failures were sorted by their message and by what the seed drew, and only some were traced. `retries_test.cc` pins the seeds below.

| Bug | Seeds | Pinned |
|---|---|---|
| A retry makes up a report | 827 | 99 |
| A retry by another spelling is refused | 424 | 111 |
| An accepted job is refused, where another has its id | 250 | 296 |
| A committed id runs again, once `clean` has deleted its records | 112 | 495 |
| The same after 101 later jobs for a file, which 16 seeds draw | 7 | 398 |
| A part that was damaged after the outcome is published | 51 | 447 |
| For a file, that job stays unknown | 33 | 29 |
| One id has two endings, or changes rows after it has ended otherwise | 50 | 894 |
| "Another process ran the same job", mostly after a move or a deletion | 43 | 662 |
| All nodes lose the share, and commit on its mount point | 42 | 2435 |
| The lead passes to and fro beside an unknown ending | 35 | 270 |
| A retry after exit code 4 loses its place | 22 | 1259 |
| A command without an id takes an old turn | 13 | 119 |
| A retry through a link replaces a later result | 4 | 1639 |
| A job fails for its marker, beside `clean --retention 0s` | 11 | 1240 |
| The same beside another cluster with its id | 5 | 2991 |
| A job is unknown without cause, or for good | 8 | |

With twins under upheavals and [fewer excuses](excuses-of-the-judges.md#the-simulators-endings), `--endings` failed 34 of 3,000 seeds there. In 26, a job failed with "another process ran
the same job". In 6, one run had two endings. Seeds 972 and 1548 lost their real plan in a restore. These seeds share their dice with the nodes, so none is pinned.

## What it found in the cure

| Fault | Seeds |
|---|---|
| A published job was called failed, if its table came back between two looks at its records | 1 in 1,500 |
| `clean` took a live draft's marker once a later job had committed, so that job failed in place of being superseded | 1 in 500 |
| A cluster refused a retry whose link led to nothing as one with other options | 1 in 250 |
| A job that was killed after its verdict stayed unknown after 101 later ones | 1 in 2,000 |
| A standby did not try the write for which it relieved the leader of a file's job | 1 in 90 |
| [Parts that followed a table's deletion kept other jobs from its folder](bugs/parts-after-a-deletion-blocked-a-table.md) | 1 in 3,500 |
| The first fix of that let `clean` abort a cluster's running job | 1 in 1,300 |
| A twin trusted the verdict that `clean` wrote for its late parts, and called a committed job failed | 1 in 5,000 |
| A superseded job was cancelled after a restore | 1 in 14,000 |
| [A command that had published was superseded in a new file](bugs/endings-in-a-successor.md) | 1 in 4,500 |
| [A table's successor got a copy of an ending](bugs/endings-in-a-successor.md), so a retry exited with 0 and wrote nothing | 1 in 9,000 |
| [An unknown job held up its output](bugs/an-unknown-job-held-up-its-output.md) | 1 in 7,000 |

## Where the judge was wrong

| It asked for | Why no program can give that |
|---|---|
| An ending for a file's job without an id, whose records another process has deleted | Nothing may stay beside the file of such a job that was killed, and one that is paused looks the same. It may be unknown or fail, but only after that very deletion |
| No commit on a bare mount point, if the share has other files but no result | The client then names only a folder that is not empty, and a job's late parts fill the mount point too. To name a file would stop every client whose own folder of that name is not the cluster's. Seeds now lose a whole cluster's share only under a result |
| One ending for twins that begin in the same microsecond | A footer knows the pinned job by its turn. One twin ran again in a new file with that very turn, in 1 of 14,000 seeds. Twins now begin at least 10 µs apart |

## What it cannot show

The client's own code is not simulated: its note of a waiting command, and its count of how long an ending has been unknown. So a retry keeps its place here only if a leader had heard
the first command, and without a storm. A command does not hold the folder in which it began. Outputs are never on S3 or in Iceberg, and records are never those of an earlier release.
The end-to-end tests have these.
