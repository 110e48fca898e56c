# A switched link cost a file its result

**Found by** independent tests of retries. The first of these bugs is fixed, and the others are open.

| How it showed | Cause |
|---|---|
| A job without a cluster replaced the `.parquet` file that its link had left, and then the new one. 0.4.0 spared the first | The job knew only the file, and its command looked at the link after the commit |
| After a switch, the repeat of a committed job replaces a later result. So does a retry after a week, or with another home behind a link to a folder | The note of a waiting command stands in for a record. It goes at the commit, expires, and lies beside only the last link |
| An id that has not committed behind a link is superseded once its table is made anew | That note counts although the link has not moved |

## The fix of the first

The commit looks at the link before each move that could publish. If it leads elsewhere, the command deletes the job's
marker and parts at the old file, and begins again with its age. The plan stays, so once the link is back, a repeat is a
new run with the old turn. A link that is gone may be on a lost share, so the command then exits with 4.

| Option for the job at the old file | Why not |
|---|---|
| Leave it like an interrupted one | Tried. An independent test of the fix ran `clean` there, which cancelled it, and switched the link back. The id heard "cancelled" after "committed" |
| Cancel it | The same, without `clean` |
| Delete its plan too | Its repeat would have a new turn, and replace a later result |
| End it as committed | A command that names the old file would hear of rows that never were there |

**Tests.** `test_the_file_that_a_link_has_left_stays` and `test_a_clean_up_of_the_old_file_cancels_no_id` in
`tests/e2e/outputs/test_switched_links.py`. The simulator has neither the client's notes nor links that move.

**Cost.** A second command that runs the same job just then, and names the old file itself, exits with 4. Its rerun
commits. A switch between the last look and the rename still replaces both files, as no call does both at once.

## An attempt at the others, which was undone

An accepted job with an id left its turn in `.nearjoin-turns/` beside each link on its path, for good. That counted only
once the path had led elsewhere, and a waiting command's note went at the acceptance. It passed the tests of both bugs.
But an independent test of the change found four regressions, and the first two take no fault at all:

| How it showed | Cause |
|---|---|
| One fixed id behind a link to dated folders was superseded each night after the first. An earlier job that was still running replaced its result | It kept its first night's turn. A note cannot tell the next night's job from a repeat |
| Polars could no longer read a folder of linked `.parquet` files | It reads hidden files too, and the notes never went |
| In a sticky folder, a second user's retry replaced a later result | The first user owned the notes' folder |
| So did the retry of a job that was killed just after its plan was stored | The note came only after the acceptance |

These were worse than the bugs, so the notes of a waiting command are back. `test_switched_links.py` has tests of all but
the third. Another attempt must tell a repeat from a new job by its inputs, and leave nothing where readers look.

| Other options | Why not |
|---|---|
| Remember a link's earlier ends, and ask those | Old ends are what users delete |
| Ignore the note if the new place is empty | Its share may only be away |
| Keep notes in the home for good | Where `/home` or `/scratch` is a link, each job would cost an inode of a small quota |

The open bugs are in `tests/known_issues/test_committed_job_and_switched_link.py` and `test_switched_link.py`.

## What the remaining fix caused

A second independent test found these, after a switch during a job. All are open, and all but the last are new.

| How it shows | Cause |
|---|---|
| The old file is made anew, and the link returns. An earlier job then replaces or supersedes the id's next result | The plan stays at the old file, and keeps its turn |
| Polars cannot read the old file's folder, and `clean` deletes nothing | The same plan |
| Ctrl-C during the commit waits for 31 s and ends with 4. A like command that names the old file ends with 4 | The commit there is refused as a passing fault, and its marker is gone |
| A command without an id supersedes itself, if the link leaves and returns | Not traced |

The fix stays, since without it every switch during a job replaces the old file. Forgetting the plan would end the first two, but a repeat
after a switch back would then replace a later result. `test_link_switched_during_a_job.py` has the first two, and the others have no test.
