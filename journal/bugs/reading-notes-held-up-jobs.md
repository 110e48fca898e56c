# A reader's note held up its job, or did not protect it

**Found by** an independent test of [the notes](clean-missed-unknown-clusters.md).

| How it showed | Cause | Fix |
|---|---|---|
| A job hung, or took 20 s more for each table, when its inputs' store took no writes | The note was written before the acceptance, and deleted before the working files | The leader does both in the background (`coordinator/note_keeper`), for four jobs at a time. An unanswered note calls no standby |
| No note after a passing fault or an upgrade, so `clean` took the version | There was one try | Each leader writes the notes of every job that it takes up, and tries again until the job ends |
| `clean` deleted a live note | Another cluster had the same `--state` path and job id | The note has the identity of its records |
| A dropped table's folder was refused | A note passed for a stranger's file | That check knows the name |
| A table's owner could not list `_data` | A reader had made that folder | It waits until the owner has |
| `clean` advised deleting a note that it could not read | One warning served both cases | It asks for `--state` |

**Tests.** `AJobCommitsWhileTheWriteOfItsNoteHangs` and `tests/e2e/cluster/test_reading_notes.py`.

**Cost.** A submit's answer waits up to a second for the first try, while the job goes ahead. A note takes one more read, and is written again at
each takeover.

**Remainder.** A version is unprotected until its note lands, which can be 16 s or more after the table takes writes again. A note that cannot be
deleted in seven tries is left to `clean`. A result that was copied without its empty `_data` gets no note until its owner next writes it.
