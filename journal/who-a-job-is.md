# A job is known by its output and its first try (overruled in part by [a look at the link before the commit](bugs/switched-links.md))

## The problem

An earlier job could replace a later result in six ways, and each had one cause: its retry passed for a new job, or a new
command passed for an old one. A job without a cluster kept its records by the spelling of `--out`, and forgot them when
it could not see a marker. A command that was not accepted had its place only while its process lived.

## The rules

- A job without a cluster writes the file to which its link leads at the start, and its records lie beside that file. A
  plan that is read from such records names the output around them, wherever that has been moved.
- An id has the turn of its first try. The client leaves a note until the job is accepted, and a leader that says "try
  again" stores the command's age.
- A command without an id takes up an interrupted job only if no other job has taken a turn for those rows since.
- Only a footer that was read lets a named plan be forgotten. The retry of one that has lost its marker is a new run with
  its turn.
- A draft stays until its id is taken, a later job has replaced its rows, or a week has passed.

## The options

| Question | Option | Why not |
|---|---|---|
| Links | Keep the records beside the link, and take the turn from a marker with the same id | A job that has ended has no marker, so its retry by the file's name was still new |
| | Keep the link as `out`, and add the file as a field | A resumed plan would publish through a link that may have changed since |
| A command that was put off | Write its marker at once | With no worker up, the leader may be on a bare mount point. The output may also be what is down |
| | The history's refusal | It has only 50 jobs, and a leader's wall clock |
| | Store every command before its draft | One more write and deletion for each job, to cover a leader that dies within its first answer |
| A command without an id | Raise the turn of the interrupted run | Its process may only be paused, and would publish under the old turn |
| | A new run that inherits the parts | Parts belong to their run's folder, by which `clean` judges them, so all would be copied |
| `clean` beside a draft | Store an ending, and then delete the marker | The plan may land and commit between the look and that write, so the ending could be false |
| | Store an outcome instead | It is safe, but leaves a record beside the file for each dead draft |

[An earlier entry](bugs/retry-by-another-user.md) wanted the retry of a killed command to be new, since "the next day's
run would get the old turn". But that run has the same id and options, so it is that job, as it would be had the plan been
stored a moment sooner.

## What a tester found in the first version

| How it showed | Cause | Fix |
|---|---|---|
| Once its link was switched, a job exited with 4, and its retry replaced a later result | Nothing led from the link to the turn | The note of a linked job stays until its ending. The command itself goes on to the new file, with its age |
| A retry lost its place if the first command could not see a link | The note was named after the resolved path | There is one for the spelling too |
| A job hung with its home, or lost its place if that was read-only | The note had no deadline, and no other place | It is given up after 5 s, and goes to `/dev/shm`, where only its owner trusts it |
| A late retry passed the jobs of the first twelfth of its age | The margin for a drifting clock covered the days between commands | It covers only the command's own wait. A clock that is slewed between two commands now shifts the place by that much |
| After `--detach`, `wait` knew no job whose id only the output had | That ending was stored nowhere | The cluster keeps the copy of an ended job. A plan was not used, since it would be a job if its ending expired meanwhile |
| A fixed id on short-lived clusters exited with 0 every night, over stale rows | Only options were compared | The output's note of inputs is compared too, and a change exits with 2. A `.parquet` file has that note only for its last job |
| `clean` by root, or one user's ended job, locked others out of a file | The records' folders had their maker's owner and umask | They are as open as the file's folder, and `clean` moves only its own user's records |

The tests are the last ones in `tests/e2e/outputs/test_retries.py`, and `test_switched_paths.py` as it was in 0.4.0.

## What a second tester found

| How it showed | Cause |
|---|---|
| After a switch, the retry of a superseded job replaced a later result | Any ending deleted the note |
| So did a retry with another home | Only the home had a note |
| So did any retry, if the link led to a folder or a table | Only a link to a file kept the note beyond acceptance |
| A write to the file that the link had left superseded the job | Only a commit made it go on to the new file |

One rule mends them: if the path passes any link, the note stays until the job has committed where readers look. If the
output itself is a link, the note also lies beside it, hidden. A retry that ends under an earlier turn removes its own
from there. The tests are in `tests/e2e/outputs/test_switched_links.py`.

Links higher up get no note beside them, since they may be `/home` or `/data`. Nor is a job halted when its link is
switched: that would leave an unfinished job at the old file, and the switch can still come just before the commit. The
first gap is in `tests/known_issues/test_switched_link.py`. The second was [closed later](bugs/switched-links.md).

## The cost

- A job with an id lists the folder of the link that is its output. If it does not commit, it leaves two empty files there,
  which the first such job after a week deletes.
- A cluster's draft lists one more folder, and reads the records' identity. Its client lists the output's log.
- A command with an id creates and deletes an empty file in its home, and for a cluster one in `/dev/shm`.
- A command without an id starts over if another job for the same rows was accepted after its interrupted one.
- A job whose link is switched while it runs writes both files, and may compute twice.
- A home that hangs delays a command with an id by 5 s.
- A tiny named `.parquet` job took 120, 110 and 117 ms, against 91, 103 and 111 ms with 0.4.0. That was on a crowded
  machine, and includes the other changes to endings.
- A killed draft leaves a marker of about 100 bytes for a week, unless the output is written again.

## What stays

- A retry on another machine is new if no leader has answered the first command. No byte of that exists there.
- A rerun without an id has its old turn towards a command that is still waiting to be accepted, and has left no marker.
  To raise the turn is unsafe, since a paused process could store the verdict with the old one, by which `clean` would
  call the parts superseded while the rerun publishes them. Never to resume would cost every interrupted join its work.
  [A later fix](bugs/rerun-lost-to-a-waiting-command.md) raises only the turn that is published.
- A repeat of a committed job that is killed before its answer leaves a note. If the table is then dropped and made anew,
  the id has that old place for a week, and is superseded (`tests/known_issues/test_note_of_a_killed_repeat.py`). That
  note is the same as a first try's. To look at the output before leaving it would lose the place whenever the output
  hangs, and to remember acceptances at home would lose it for each id that is used again. Either lets an earlier job
  replace a later result, which is worse than a job that writes nothing and says so.
