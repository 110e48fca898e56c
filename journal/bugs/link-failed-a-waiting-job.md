# A backup of the inputs failed a job that waited

**Found by** an independent test of backups. [An earlier attempt](links-and-chmod-of-inputs.md) showed that no rule on a file's status can do.

**How it showed.** `cp -al` or `chmod -R` failed every queued job that reads those files.

**Cause.** Only the earlier bytes can tell a link from a write under the old times, and nobody had read them.

**Fix.** A job that waits has time to spare. The leader uses it to store a checksum for each MiB of its inputs (`job/input_sums`), read under the
pinned change times. The submit's answer waits for the first 64 MiB, for at most half a second. A worker that meets a new change time proves the
blocks that it needs, and reads them under that same time. Without a proof the job fails as before.

**Tests.** The first three of `tests/e2e/cluster/test_inputs_of_waiting_jobs.py`. One is of a write that a link must not excuse.

**Cost.** The leader reads a waiting job's inputs on a file system once more, in one stream. Workers do no more unless a change time moves.

**Remainder.** Bytes that have no checksum yet: those of a job that started at once or has no cluster, and those that the leader had not reached
before the link, the job's start or a takeover. To cover them, every job would have to read all its inputs before it is accepted.
