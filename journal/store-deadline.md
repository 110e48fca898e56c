# Every call to the store ends

## The problem

A mount that hangs neither fails a call nor returns, and a silent bucket failed only after five tries of 30 s. Eleven places
watched for such calls, each with its own timers, and each new bug added another. A share that was mounted anew cost up to ten minutes.

## The design

`store/deadline` runs a call on a spare thread, and gives it up after 10 s without progress. The caller gets an ordinary passing fault.
One rule is left in the coordinator: a standby that gets an answer about the path that the leader gave up takes over.

| Choice | What was found |
|---|---|
| Files only, at 30 s | Not built. A silent bucket would still need the watchers, and silence was already named after 10 s |
| A fixed 10 s | Not built. A store whose writes take 100 s would never finish one. So a late answer makes the deadline three times as long, with a half-life of five minutes |
| The full 10 s for every call | A cancel needs four calls to a hung output, and missed its 30 s. A mount that is known to be silent now gets 2 s |
| Wrapping only `Store` | Following links hangs too, and the check of the served roots does that first. So the deadline is a function, which `store/url` also uses |

A thread that stays behind cannot be taken back. After 16 on one mount, calls there fail at once, and trials grow rarer: about 600 threads in a day.

## The caller's buffer

A read that was given up must not write to memory that its caller has freed. CPU seconds for each GiB from the page cache, in reads of 8 MiB, three runs on a busy machine:

| Way | Seconds |
|---|---|
| `pread` into the caller's buffer, which is unsafe | 0.16 to 0.18 |
| `pread` into 128 KiB of our own, and a copy | 0.21 to 0.22 |
| `splice` into a pipe, and `read` from there | 0.21 to 0.23 |

The pipe copies once, yet gained nothing, and some file systems cannot splice. It is in "Give every call to the store a deadline", and went in
"Read with a deadline from the page cache, not through a pipe". Now one piece goes through a buffer of our own, and whatever the page cache has of the rest goes straight to
the caller with `RWF_NOWAIT`. A file system without that flag pays the 0.04 s for each GiB, and so do writes. S3's bytes already pass through a callback, which takes the same lock.
