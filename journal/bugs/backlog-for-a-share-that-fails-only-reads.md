# A backlog for a share that fails only reads holds up a sound job

**Found by** an independent test of the watch on queued jobs' tables, with injected errors.

**How it shows.** Behind six such jobs, a sound one had not started after 150 s. Each held the workers for about 40 s.

**Cause.** The leader's probe of an input folder reads no byte of a file, so it finds that share alive.

**Fix.** The leader probes the first file of each table that the plan reads, in place of its folder. That reads one byte.

**Limit.** A share that serves this byte and fails others still passes for alive, as does a bucket that fails only `GET`.

**Test.** `UnreadableBacklogTest`.
