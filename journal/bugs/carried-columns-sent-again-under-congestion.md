# Carried columns are sent again on a saturated network

**Found by** an independent test of [the fix for stripes](rows-sent-again-under-congestion.md).

**How it shows.** 48 workers shared 50 Mbit/s, and each base row carried 1,000 bytes. The job shipped 4.0 GB in 375 s, and 45 workers sat
out. At 100 Mbit/s it shipped 0.75 GB in 62 s. The rows were right.

**Causes.** An owner asked all stripes for their columns at once. Starved connections reach TCP's limit of 15 s, 2,300 times in one run,
and lose what they have queued. Whole answers are then sent again, and workers sit out. A block that waits long for its columns also
passes for late, so a second worker fetches them too.

**Partial fix.** A block asks for about 256 KiB of columns at once, or for two stripes' if that is more.

48 real workers shared a token bucket of 50 Mbit/s, with 48 stripes, 96 blocks and k = 25. Unshaped, the job ships 0.65 GB. Each figure is one run on a busy machine.

| Packets, and the queue | Seconds before | After | GB before | After | Sat out before | After |
|---|---|---|---|---|---|---|
| 1,500 bytes, 50 ms | 141 | 143 | 0.78 | 0.79 | 4 | 0 |
| 9,000 bytes, 400 ms | 141 | 121 | 0.82 | 0.69 | 2 | 0 |
| 64 KiB, 200 ms | 283, 248 | 203, 216 | 2.16, 1.97 | 1.43, 1.53 | 40, 35 | 27, 30 |

A bound of 1 MiB or four stripes was tried only on the first row, and took 145 s.

**Cost.** On loopback, eight workers took 1.96, 1.89, 1.75 and 1.75 s for that job before, and 2.08, 2.07, 1.76 and 1.65 s after, with one digest.
A part now takes a round trip for each 256 KiB, so distant workers will pay more. That was not measured.

**Still open.** With the largest packets, TCP still drops 1,100 connections, against 1,500, and the job ships over twice its bytes.
Nothing was tried against the second worker, since the leader would have to tell a slow link from a slow owner.

**Tests.** `SlowLinksTest`, whose `KnownIssue` case shows the second worker. The simulator drops no starved connection.
