# Leads that nobody has followed

Independent tests and the simulator gave these. None has had a fix tried.

**Bounds**

- `--no-prune` still uses the integer filter and its drift, so it is no independent check of them. `verify` is one.

**Endings and records**

- Of four identical local commands under kills, two with one `--job-id` were superseded.
- With `clean --retention 0s`, a job without a cluster that is just being accepted may fail for its marker, where a later one is cancelled.
- The room that a commit reserves is released before its ending is written. Twice a committed job exited with 4 on a full disk, probably in that window.
- By reading, the rehearsal on S3 fails a sound job if a policy denies multipart uploads on that very key alone.
- `cancel` of a `.parquet` job with an outcome, no verdict and a damaged part exits with 4, and the job later commits.
- By reading, a leader's record of an id's first try never expires, and `clean` keeps the markers of a `--state` that was made anew.

**Checks**

- `WasForgotten` in `tests/sim/command_auditor.cc` excuses any deletion of a plan by another process, without asking whether that had the right.
- The worlds of `--retries` never lose a share under a new output whose folder has other files. Twins begin at least 10 µs apart, though two runs can get one turn.
- The graceful stop of the simulated text job does not count parked tiles, which travel as `to_park`.
- In one of eleven recorded runs under faults at `ca38a98c`, a status page lacked an ended job about 3 s after a takeover.

**Clients and inputs**

- A table's path that is a link to nothing waits out `--patience`, and blames the file system. A `.parquet` path is refused at once.
- `generate --text-like --clusters 65536` takes 985 MB, however few the rows.
- With a standby and a `--patience` of 0.5 s or less, a waiting join exits with 4, and wrongly says that no coordinator is leading.
- A paused local job for a `.parquet` file that has no `--job-id` exits with 3, not 5, after `clean --retention 0s` has removed it.
- A lasting 5xx on a file that its folder rules out may hold up a job.
- With 16 to 24 open files allowed on every worker, a job with scratch still waited after 90 s.
- A Spark frame with an unread interval of months is refused with an empty cause.

**Memory**

- One job with `--distinct-on`, `--exclude` and long ids took 203 MiB of 200.
- A hung mount leaks threads, and what they hold.
- Carried query values of about 600 kB took 204 MiB under `--memory 200M`.

**Delays**

- A streamed base with a few queries that exclude very many pairs begins again with tiny blocks, and takes ten times as long.
- One worker that loses 30 to 60% of its peers' packets stretched a job of 3 s to 31 to 170 s, and sat out late or never.
- After a peer's pause of 2.5 s, a cut-off worker twice cost 30 s in place of 6 to 9. The pause may pass for congestion.
- At 150 ms for each read, a `.parquet` job took over 90 s with its read-back, and 40 s without.
- Optional copies of partitions may spend all their time on writing, and then be dropped before their read-back.
- `--approx` runs exactly up to 8,192 queries, but at 8,000 that takes 1.5 to 1.7 times as long as probing did, on real text too. The true crossing is near 4,000.
- Every worker gets as many stripes as the smallest can hold, whatever its cores. EXACT on workers of three threads and one took 1.9 times as long as on four equal ones, in one run on a busy machine.
