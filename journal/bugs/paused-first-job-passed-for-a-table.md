# A paused first job made a sound table look like a dropped one

**Found by** an independent test of the operator's tools. [An earlier fix](late-checkpoint-with-its-entry.md) caused it.

**How it showed.** A table's first job was paused just before its entry. Twelve other nights committed, and deltalake trimmed the log to checkpoint 10.
The job then wrote entry 0. Every job, `files` and `clean` refused the checkpoint as a dropped table's, and moving it away left the table unreadable.

**Cause.** Entry 0 counted as the real one if its job had files. A living job always has.

**Fix.** In a log that may be trimmed, the checkpoint also counts if the latest version has that job, or if entry 0 was written after it, by a job that still has its probe, and its files all exist. A dropped table's went with its
folder. The paused job then commits as the next version.

The first fix did not ask which was written first. An independent test then deleted only `_delta_log` under a paused job, whose checkpoint hid the new night, and `clean` deleted that.
`test_a_late_checkpoint_whose_files_were_kept_replaces_no_rows` failed with that fix.

The order of the two files was not enough either: a further test restored a backup, which made entry 0 the later one in 4 of 20 runs. So the probe is asked for too.
A job that is ending has lost its probe, so the note of its attempt counts too, and is deleted last. Entry 0 is compared with the oldest checkpoint, since later ones follow it if its job has died.
A log with entry 1 may be trimmed too, if that entry names the checkpoint's table, or names none and is older than entry 0.

**Limit.** After a restore, nothing may tell which of two tables with files is meant. The refusal then gives both choices. It blames the checkpoint alone only if that has no file left.

**Test.** `Strays.AFirstJobThatWasPausedUntilTheLogWasTrimmedCommits`. On real processes, the job now commits as version 13.

**Cost.** Only with such an entry, and until the log is trimmed again: each reading of the log takes a second one.
