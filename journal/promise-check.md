# Checking the promises on real processes

The simulator drives the real state machines, but not the real sockets, files, S3 client, command line or a real
Delta reader. So the promises were listed afresh from the design and the manual, without the product's authors
([docs/guarantees.md](../docs/guarantees.md) is that list), and checked against a record of what clients and
readers saw while nodes failed (`tests/faults/`).

## The check of 0.3.0

**Method.** The harness [below](#after-the-leaders-redesign) got a second load, of nights. Bases in Parquet, Delta and Iceberg change, and their indexes are refreshed with deletion vectors.
Python clients, some killed or doubled, join through them into shared Iceberg and Delta tables. Meanwhile caches are flipped, cut, blanked, swapped, deleted and put back old.
The truth is a NumPy join of what pyarrow, deltalake or PyIceberg has of the base. The new judge noticed each of seven kinds of doctored record.

| Run | Commit | Outcome |
|---|---|---|
| 24 clusters with 347 faults | `dde111e` | 351 joins and 102 indexes committed. **One exact join had wrong rows** |
| 30 clusters with 483 faults | `fa9e8a8` | 494 joins and 161 indexes, with no wrong row. Five clusters met a lack of process ids |
| 68 clusters with 1,280 faults | Five, from `2475b0b` to `2125714` | 1,327 joins and 532 indexes, with no wrong row |
| `simulate search 100000` | `fa9e8a8` | 10 failed, and none for a wrong row |
| `python -m tests.faults run --seeds 200 --partitions` | `dde111e` | 175 passed, with 7,105 jobs and 2,897 faults in all. Seeds 64 and 166 failed. 23 broke or hung while the machine had no process ids left |

A seed of the fault run has about 600 threads, so 32,768 ids do not serve several such runs at once.

| What happened | Found by | Cause | At `dde111e` |
|---|---|---|---|
| An exact join lacked true neighbours of a few queries. It needs no fault, and came in half of the repeats on eight workers | 1 cluster | A sketched query stops at its first hit. If its group then left the staircase, that hit was forgotten. It was seen under dot, with `--where`, an index and two copies | [Fixed next](parcels-and-sketches.md#a-wrong-answer-found-just-before-the-release), in `132c7cb`: 0 of 165 repeats were wrong, against 23 of 47 |
| A job was in its table, but never ended | Simulator, 113318 | The leader lacked the output, and `clean` had deleted the marker by which a standby relieves it | Fixed |
| Workers of 150 MiB took 270 for 60,000 files | A trial of long listings | No plan counts the lists of files | Lessened, and a known issue |
| One worker in over 3,000 took 299 MiB of 190 | 1 cluster | Not found. Its likeliest jobs take 105 MiB when undisturbed | Known issue |
| A `--min-workers` job failed, and only a bare mount point had that ending | Simulator, 6007 | It started before workers had confirmed `--state` | Known issue |
| The program crashed or hung on S3 when it could start no thread | The lack of ids, then `prlimit --nproc` | Not traced | Known issue |
| A report said `approx` of a join that ran exactly. Its rows were right | Fault run, 166 | By reading: the method comes from one receipt, which a new leader can lack | Open |
| A job failed for a folder that its workers did not see, and not for its overwritten input | Fault run, 64 | Probably a coordinator without the output accepted it, among takeovers | Open |
| Small approximate jobs took 100 s or more on scratch | 2 clusters | A list with under 16 rows in a stripe has no codes, so each query fetches its rows | Known issue |
| One file of progress stayed, and one `status` lacked a new job | 1 cluster each | Both followed the return of a cut-off leader | Open |

Six more seeds of the simulator miss its time limit: 16011, 55764 and 75877 on a slow store or slow links, and 6378, 62120 and 99570. The four that were replayed were still making progress.
63773 fails a job when most workers are too small and another crashes in a loop, which no promise covers. Two look like the simulator's own faults, and it was left as it is.
In 48265, it expects a report to name a worker that served only another job. In 63413, an upload ends on a bare mount point, where a real one would miss its temporary file and fail.

Other alarms were not the product's. deltalake 1.5 hides the wrong rows of large files on several threads, as [the manual says](../docs/formats.md#the-index).
A full disk spoilt four clusters. A paused node was again ended by a SIGHUP of unknown origin.

**Loosened limits.** No fault test that changed since `2475b0b` became weaker. Three earlier changes were judged too:

| Limit | Verdict |
|---|---|
| A client's message may have 16 MiB, not 1 | Sound. A listing of 15 MB gives the right rows, and one of 17 MB is refused clearly |
| A silent object is named after 190 s, not 10 | Sound. `status` blames the store by 15 s, a cancel takes under 6 s, and the job commits within a second of the repair |
| The simulator does not compare thresholds through a narrowed index | Right, since only the join without a threshold falls back to an exact answer. But it leaves no lower bound on the rows. 48 such joins on real clusters were sound, and kept their recall unless they had `--nprobe` |

## After sketches, waypoints and the cache

The harness of the next section ran 27 more clusters, on `551decf`, `190448b` and `2a2e4c9`, with 231 faults. Thirteen had `--cache`, and three were on MinIO.
All 305 committed joins (180 EXACT, 125 APPROX) and 14 indexes had the right rows, and 7,435 reads were whole. Of those joins, 120 lost a worker, and 30 of these had saved waypoints.
53 were planned again: 10 kept finished blocks, and 15 saved answers. 55 had k = 1 on over 100 stripes, to draw sketches, but no report tells whether they did.
Only 7 went through an index on workers with a cache, and no leader was left idle to rest.

| What happened | Clusters | Cause | At `2a2e4c9` |
|---|---|---|---|
| Every worker crashed on a tiny `--approx --index` join beside another job, with `--cache`. It needs no fault | 2 | By reading: the job is laid out again for one worker, and `PlaceRuns` returns before it clears the first layout's `stripe_of_run` | Fixed since, in `cc5e3c7` |
| A job of a second took 167 s over its sample, under dot with `--stripe-by chunks --force-scratch` | 1 | Rescoring reads its rows from scratch in small pieces. It is slow without faults too, and so is `17d5bdc` | Open |
| A job waited for as long as its workers were too few or too small | 3 | It did not fit with its forced `--passes` or `--stripes` | As documented |

No change to a test since `b530298` made it weaker. One test of `side_by_side_test.cc` fails with its old fixture, which was wrong: its large job never fitted the workers.

## After the leader's redesign

**Method.** A second harness, which shares no code with the product or the fault run, ran 40 clusters of 4 to 12 workers and 2 or 3 coordinators, 14 of them on MinIO.
Each had its own network namespace, and 70 to 140 s of faults. Three to nine clients sent joins and index builds of four priorities, to shared tables, partitions and one file.
They retried, doubled, cancelled and abandoned their commands. Readers polled the outputs and `status`. Exact rows were held to a NumPy brute force, bit for bit.
APPROX had to equal an undisturbed run, whose rows and recall were held to that brute force. The judge noticed each of 18 kinds of doctored record.

The 556 faults were kills, pauses, SIGTERM, full and one-way cuts, hung mounts, a paused store, half of the fleet lost and back, and all workers back with less memory.
Nodes returned with intact, old or empty disks. Twelve clusters ran `faf8adc`, and the rest four later commits, up to `c8c3b61`. All shared three overloaded cores.

| Promise | Cases | Broken |
|---|---|---|
| A committed join has the right rows | 670: 328 with `--where`, 236 with `--distinct-on`, 250 with `--vector-type` and `--use-dims`, 95 under `hamming` | 0 |
| An index has each base row once | 125 | 0 |
| Readers see whole results | 13,264 | 0 |
| A job that was accepted first has the earlier turn. So has a waiting command that clearly began first | 2,838 and 26 pairs | 0 |
| An accepted job is not forgotten, and has one ending | 1,151 jobs | 0 |
| Jobs for the same rows run one at a time | 6,580 looks, 201 with jobs side by side | 0 |
| A worker keeps to `--memory`, and a node to `--hand-over` | 867 lives and 99 stops | 0 |

Jobs gave their workers up 346 times, and 39 were planned again in mid-job. These promises were broken:

| What happened | Found by | Cause | At `c8c3b61` |
|---|---|---|---|
| `cancel` reported a job as cancelled, and it then committed | Reading the changed tests: one had been inverted | The cancel was stored on a bare mount point of `--state` | Fixed |
| `status` left out all unfinished jobs | 8 clusters | A new leader answered before it had read the queue | Fixed |
| A worker with a hung mount never sat out | A planted bug's seed, which also failed with none planted | Others finished its tasks before its calls were given up | Fixed |
| A cancelled command left its probe | 2 clusters | A job that ends before it is accepted had no clean-up | Fixed |
| A job of seconds held the queue for minutes | 3 clusters | In a band of `--memory`, the planner chooses blocks of one query | Open |
| A job failed as too large for two workers, when four had been back for 10 s | 1 cluster | A job of over 48 files keeps the fleet on which it began to open them | Open |
| One file of progress stayed | 1 cluster | Not confirmed: probably a write of the cut-off former leader, which landed after it was given up | Open |

One paused coordinator was woken and ended by a SIGHUP, which neither the product nor the harness sends. The sender was not identified.
Three other alarms were the harness's own mistakes. Workers that came back doubled the fleet, but the record does not tell whether a job got a new plan for that.

**The planted bugs.** The simulator catches 29 of 30 within 2,000 seeds. It misses "a refusal with no proof of the lead", which a test of the coordinator catches.
Two had been without effect, and two had lost their place in the code. Even once it was real, an overwritten outcome was missed until the judge looked for just that.
The script's control runs no single hazard, so replay a seed that catches a bug without that bug too.

**The judges.** Under a threshold, APPROX promises no number of rows, and a `--where` that drops worse scores is one. So the simulator cannot ask for k rows there.
It now asks for at most the exact join's and, under `--nprobe`, at least those that the same probes find with no threshold. It also asks for distinct groups.
Pinned seeds leave out every draw that was added since, and fail if their jobs change.

## The check before `17d5bdc`

| Run | Commit | Outcome |
|---|---|---|
| `python -m tests.faults run --seeds 200 --partitions` | `9d7df80` | 199 passed. No wrong row, lost version or wrong order in 6,782 jobs. Seed 122 was [planned for too few workers](bugs/planned-for-too-few-after-a-restart.md), which `f443722` mends |
| `simulate search 100000` | `9d7df80` | 2 failed, both known issues: 29256 [ends late](bugs/seeds-that-end-too-late.md), and 96888 [swaps two jobs](bugs/clock-rate-across-leaders.md) |
| `make sanitize` | `b6b23a9` | Passed |
| The 624 cases of known faults | `c1c348c` | 622 passed. Two fail for [links to inputs](bugs/links-and-chmod-of-inputs.md) |
| The same, at a load of over 100 on 32 cores | `9d7df80` | 619 passed. Three more ran out of time, one of them a control without its trigger |
| `make demo`, and `pip install`, from a clean clone | `9d7df80` | Passed |
| An independent record of 2,539 jobs under kills, pauses and cuts | `b6b23a9` | No wrong row, lost accepted job or second ending. Four jobs got [a new turn from a second command](bugs/second-command-gave-a-job-its-place.md) |
| Another, of 1,171 jobs | `9d7df80` | No promise broken |

Each independent test of the last fixes still found new bugs, in ever rarer cases, and many came from the fix before. No independent test has tried `f443722`.
These leads were not followed:

- A paused job without a cluster, beside `clean --retention 0s`, ends as failed with a misleading cause.
- One part stayed beside a committed `.parquet` result after a network cut, and two `.nearjoin-tmp-*` files stayed after kills and `clean`. Each was seen once.
- `--approx --passes 2 --force-scratch` on workers of 170 MiB was once planned with blocks of one query, and would have taken over 20 times as long as a similar job.
- A waiting job is missing from `status` while a slow store holds up its acceptance.

## The check before that

| Run | Commit | Outcome |
|---|---|---|
| `python -m tests.faults run --seeds 200 --partitions` | `3e0f8ef` | 199 passed, with 2,878 faults in all. No wrong row, lost version or wrong order |
| `simulate search 100000` | `66034ad` | 3 failed, and none for a wrong row |
| `make sanitize` | `3e0f8ef` | Passed |
| The 624 cases of known faults | `636d5e3` | 620 passed. Two fail for [links to inputs](bugs/links-and-chmod-of-inputs.md), and one [now and then](bugs/two-slow-cases-that-stay.md). One misses the worker that it means to kill in about half its runs: it expects the lowest address to get the training, and workers are now shuffled |
| `make demo`, and `pip install`, from a clean clone | `c8ecf78`, `2f224e3` | Passed |

- The fault run's seed 110 planned a job for four of five workers, 1.2 s after the whole cluster had restarted. The fifth had been lost before the restart, and a
  new leader waits only for as many as the last one knew. The job committed. That [is fixed](bugs/planned-for-too-few-after-a-restart.md).
- The simulator's 29256 [ends late](bugs/seeds-that-end-too-late.md), and 96888 [swaps two jobs](bugs/clock-rate-across-leaders.md). 96899 [is fixed](bugs/rerun-deleted-a-living-jobs-files.md).
  99570 passed, probably only because its course has shifted.

## The first check after the fixes to `fbaab8e`

| Run | Commit | Outcome |
|---|---|---|
| `python -m tests.faults run --seeds 200 --partitions` | `c2220a7` | All passed, with 3,026 faults |
| `simulate search 100000` | `c703876` | 11 failed, and none for a wrong row |
| `make sanitize` | `4950b33` | Failed. ASan and UBSan passed. TSan gave 34 reports, which [were no race](bugs/thread-sanitizer-reported-arrows-fingerprints.md) |
| The 624 cases of known faults | `c703876` | 618 passed. Five fail for known issues. That of a worker which restarts again and again passed its 45 s under load. Alone it takes 41 s, as on `fbaab8e` |

The simulator's failures:

- 18307, 40873, 86048, 91237 and 95566 supersede the later of two jobs. The two came within 0.2 s, and one waited seconds to be accepted.
  The cause was [the rate of the leader's clock](bugs/fast-clock-put-a-waiting-job-first.md), and they pass since its fix.
- 17935, 29256, 48568 and 99570 do not end in time. [Two have been fixed since, and the others are explained](bugs/seeds-that-end-too-late.md).
- 28276 fails a sound job with [most workers bad or lost](replanned-among-bad-workers.md). No promise covers that, and the judge now knows it.
- 59260 loses a committed job's records. The job is submitted again, and is reported as superseded although it has a version.
  That was the simulator's fault. Its store's clock stood at 1970 until a node first wrote, and the seed had put a plan there before that. Once the newer records were lost,
  `clean` rightly took the plan for decades old, and deleted it. The id then began a second run, which a later job did supersede. The store's clock now starts with the others.

## The check of 0.2.0

A model that wrote none of the product listed the promises again, with the new ones, and audited both harnesses. It then
fixed what they found, so those fixes have had no independent check. The brute forces are `tests/e2e/oracle.py` (NumPy) and
`tests/sim/oracle.cc`, and neither calls the product.

### The last runs

All ran side by side, on 16 cores with a load of 90 to 190.

| Run | Commit | Outcome |
|---|---|---|
| `simulate search 100000` | `7f9f43c` | All passed. On `6d93b41` just before, seed 85104 had failed, and `7f9f43c` is its fix |
| `python -m tests.faults run --seeds 200 --parallel 22 --partitions`, with `NEARJOIN_OTHER_BIN` | `6d93b41` | 198 passed, in 22 minutes. No wrong row, lost commit or crash |
| `scripts/sanitize.sh`, with ASan and UBSan, and with TSan | `6d93b41` | No report. Each ran 148 end-to-end tests and four seeds |
| The 47 cases of faults known in 0.1.0 | `7f9f43c` | All passed. At an earlier commit two had passed their limit of 45 s on a busy machine; here they took 38 and 27 s |

The two commits differ only in which error a failed job reports. The two real seeds that failed:

- **Seed 25 broke the limit of 180 s for a call.** A job of two passes with `--stripes 20` took 131 s on MinIO, with its workers idle
  97% of the time, and a like job waited behind it. Run alone, the seed passed, and that job took 16 s. So the cause is probably
  the starved store, but such jobs took only 1 to 28 s on a file system in the same run. Their requests were not counted, and nothing was changed.
- **Seed 27 was the checker's fault.** A reader got a 503 from a restarting MinIO. That is allowed, but the checker knew only
  deltalake's words for it, and not pyarrow's. The same record now passes.

| What | Count |
|---|---|
| Jobs | 3,086: 2,792 committed, 96 cancelled, 100 superseded, 98 failed. Each failure named an overwritten input |
| Committed | 607 with a base filter, 380 with `--exclude`, 216 with `--differ-on`, 222 with `--match-on`, 349 through an index, 804 told to exchange, 310 to a partition, 166 to one file, 976 on S3 |
| Committed with repairs | 560 with a worker sitting out, 333 with lost workers, 256 with reloaded stripes. Of 451 plain joins, 28 ran on kept stripes |
| Faults | 1,781, of which 1,628 came during a job; 79 bad workers and 14 bad coordinators besides |
| Calls and reads | 8,728 and 16,825 |

### What it found on real processes

[simulator.md](simulator.md) has the simulator's findings.

| Seen | Cause | Fix |
|---|---|---|
| 4,000 rows in 20 stripes "do not fit" in 128 MiB (5 of the first 24 seeds) | The scratch space of a stripe's trial search was counted for every stripe | It counts once for each thread |
| Two bad workers of eight failed sound jobs (seed 62) | One sound worker was restarting, so the jobs were planned for seven, and two were over a quarter. The simulator excused this | The threshold is a third, and a job that the rest cannot hold waits 15 s for more |
| A worker that could get no memory cost every job 25 to 47 s (seed 20) | It answered pings, but dropped its peers' connections | Each worker maps 4 MiB as it begins a job, and sits out if it cannot |
| By reading: a paused leader could put an older `.parquet` file back | It was a documented limit on S3. A slow `fsync` allowed it on a file system too | An upload fails if another has finished since it began |
| In the simulator, with an excuse removed: a leader without the output accepted a doomed job | It took one second of silence as consent | It asks again for 8 s, and most of the answers decide |

Refreshed indexes differed from their reference in 3 of those 24 seeds, but only in `source_row`. The clients drew `--runs` and
the reference did not, and a rewritten run is numbered afresh, as the format says. The runs are now part of the recipe, and the digest
is as before.

ThreadSanitizer's reports were all of things that uninstrumented libraries do: static variables, cached fingerprints, an
exception's shared message, and a raw `close`. Each has a line in `scripts/tsan-suppressions.txt`.

### The excuses since 0.1.0

| Change to a check | Judgement |
|---|---|
| The caps went from 1,800 and 600 s to 300 s, and an ending must be stored before it is heard | Stricter |
| A job may be refused, or `clean` fail, while the state is read-only | Sound. Only new jobs, and only in that time |
| A coordinator without the inputs may refuse; one without the output may fail its job | Too wide once standbys could step in. Now only in a storm or, for the inputs, with no standby up |
| A job may fail if bad workers are over a quarter of its plan | It hid seed 62's fault. Now a third, or if the rest cannot hold the job |
| In a storm, a small worker may get a new job refused | Sound: new jobs may be refused when capacity is short |
| A damaging worker has 10 s to be named, not 1 s | Sound. One damaged message is not proof |
| The fault run dropped `--round-growth` and `--no-peer-loading`, and exchanges no base of several passes | Those options are gone, and the planner refuses the last |

Still not covered: the simulator reads no Delta input; only it damages rows between workers; the fault run has no standby
without the inputs; and under slow links a sound worker may be told to sit out for a while (seed 7363, which waited 180 s of the 200 allowed).

## The run for 0.1.0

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
