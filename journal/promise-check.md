# Checking the promises on real processes

The simulator drives the real state machines, but not the real sockets, files, S3 client, command line or a real
Delta reader. So the promises were listed afresh from the design and the manual, without the product's authors
([docs/guarantees.md](../docs/guarantees.md) is that list), and checked against a record of what clients and
readers saw while nodes failed (`tests/faults/`).

## The last run

On `0ae5c16`, "Let workers stop before a cancelled or failed job is swept and announced", with
`python -m tests.faults run --seeds 200 --parallel 30 --partitions --dir DIR`. All 200 seeds passed, in 6 minutes on 32 cores.

| What | Count |
|---|---|
| Jobs | 4,127: 3,438 committed, 279 cancelled, 179 superseded, 231 failed. Each failure named an overwritten input |
| Committed | 1,453 EXACT (743 with join options), 1,105 APPROX, 880 index builds and refreshes; 961 on S3; 567 in several passes |
| Committed with repairs in their report | 334 lost workers, 300 reloaded stripes, 240 resumed from the store, 54 redid tiles |
| Faults | 2,655, of which 2,482 came while a job was unfinished, 463 of them as `status` showed scoring |
| Those 2,482 | 997 kills, 621 pauses, 399 cuts, 161 restarts of the cluster, 149 outages of MinIO, 155 new workers |
| Calls | 12,676, of which 706 had their client killed |
| Reads | 15,985. 40 failed, for causes that the checker allows: a stopped MinIO, or `clean --retention 0s` |

| Verdict | Cases, all held |
|---|---|
| The undisturbed result equals brute force (APPROX: true scores, order and k rows; index: each row once) | 1,600 |
| Finished jobs equal the undisturbed one, and their reports are true | 3,438 |
| Readers see whole versions | 13,204 |
| Commits are visible at once, and last | 11,330 |
| Each committed job is one version, and any other job none | 5,448 |
| An older job never replaces a newer | 2,332 |
| One id is one job with one outcome; faults only delay it | 4,127 |
| Accepted jobs are never forgotten | 6,625 |
| An overwritten input is named, or unused | 397 |
| Clients ride through faults, with the right exit code | 12,676 |
| No node crashes; no secret leaks | 200 |

The first full run, on fcb73bb, also passed its 200 seeds, with 2,647 jobs and 1,842 faults. Two runs in between stopped
for faults of the recorder's own:

- In seed 201, on 4bea983, two overlapping cuts named the same port.
- In seed 61, on 5f93a47, a reader process died. The recorder knew nodes by process id alone, and at the end of a seed it
  killed those that were "still running", some of which it had killed long before. With ids wrapping within a minute, that could
  hit a stranger, which is the likely cause, though no log proves it. It now checks start times too, and the whole run was repeated.

## What earlier runs found

No wrong row, at any time. Two ways for an accepted job to wait for ever, with the queue behind it:

- **`--round-growth 1`** never opened a block's second stripe, as ceil(1 x answered) allows nothing new. It failed 8 of 8
  seeds once the clients began to use it. The simulator draws that option from 0, 2 and 8. A round now always reaches
  at least one more stripe.
- **Smaller workers after a restart.** A 5 MB job, planned on one worker with 101 GiB, was "waiting for workers with
  103169 MiB" after `cluster up` returned with two of 50 GiB. `test_recovery.py` found it. An exact job now asks only for
  the memory below which its layout would change. APPROX and index builds still ask for all that they were planned
  with, because training and probing size themselves by it.

A Python test found a third bug: after a cancel, a part that was being written landed behind the sweep. The leader now
waits up to 5 s for its workers to stop.

And one oddity that breaks no promise: coordinators that start together can both lead in epoch 1 for half a second,
and both start a job. A takeover test had killed the one that stood down, so nothing was taken over. It now kills the
one that the store names, and its assertions are unchanged. In another test, writing the new input once took so long
that the job had committed, with the right rows, 3 s before. It now renames a file written beforehand, and asserts that
the job is still running.

## Choices in the check

| Question | Tried | Kept |
|---|---|---|
| When faults come | At random, 0.9 s apart. 24 of 25 counted as during a job, but the timelines showed jobs of 0.2 s, and faults falling on a cluster that was still stalled by the last one | Bursts that begin when `status` shows a job at work. About half as many faults, and nearly twice the jobs a seed (13 against 7, with a fourth client and 3 s more) |
| Where readers run | In threads. One read of a paused MinIO froze the whole recorder for 181 s, the thread that would resume MinIO too. deltalake seems to hold the GIL | In processes |
| Several passes, cheaply | A base of many vectors makes brute force the main cost | 4,000 rows that carry 16 kB each, under `--memory 128M` |
| Block sizes | Down to 2 queries: up to 106 s for one join of 7 passes on MinIO, which starved the other seeds. Those 60 seeds passed | At least 10 |

## Does it catch anything?

`test_faults.py` doctors a record in 32 ways, and each breaks the verdict that it should. Two bugs were also planted in
the program, for 8 seeds each:

- Dropping the rows of a tile that took over 1.5 s: caught in all 8. The machine was so busy that the undisturbed runs
  met it too; 9 of 55 committed jobs differed from them.
- Skipping a stripe that has no holder: **not caught**. Probably a lost stripe gets a new holder in the same step, so
  owners hardly ever see none. It is among the simulator's planted bugs.

## Not covered

- Tiles here take milliseconds, so few faults fall inside one: 54 jobs redid a tile. The simulator covers that far more densely.
- A cut silences a node's listening port, and half the time its open connections, but not the ones that it opens next.
  Full partitions need separate machines, with `attach`. `test_power_loss.py` drops unsynced writes on one machine.
- Nodes keep only a log in their folders, so old, empty and damaged folders test little. No disk was filled.
- Time is checked only loosely: no call may take 180 s. After the final loss of a quarter of the workers and a
  coordinator, the longest wait of a seed's clients in the first run was 7 s at the median and 71 s at worst, on S3.
