# A column of the null type could not get its type after a compaction

**Found by** an independent test of commits.

**How it showed.** A night with a real type for the column was refused at its commit, with both types named. Nothing was lost.

**Cause.** The column is declared as a string and left out of our files, so that its type can still change. Another tool's
`OPTIMIZE` writes it into the new files as strings. Any file of another tool therefore fixed every type.

**Fix.** The commit reads the column in those files. If it has only nulls there, each is copied without it, and the job's own
entry swaps them, with `dataChange` true, since Delta forbids a mix in one entry. An entry of their own would spare streams nothing, as the new type stops them anyway. Real values still refuse the job. A copy's name follows from its source, its columns and
Arrow's version, so a retry or a second leader writes the same bytes under it, [until it is published](published-copies-were-written-again.md), and fills no disk.

| Not chosen | Why |
|---|---|
| Changing the type regardless | Readers without casts cannot open the files |
| Leaving the column out of the schema until it has a type | It breaks readers that select it today, and mends no existing table |

We first took a copy for a breach of the promise that a job changes only its own partition. But it changes no row, as the compaction did not.

**Tests.** `tests/e2e/outputs/test_retyped_partitions.py` and `tests/delta/retyping_test.cc`.

**Cost.** None for other commits. On a busy machine, the night that copied 20 million rows (173 MB) took 6.2 s and 94 MB of
memory, and the next 0.4 s and 57 MB. On MinIO they took 6.0 s and 1.3 s. Each was run once. The copies take room until `VACUUM` frees their
sources, and have no statistics in the log but their number of rows.
