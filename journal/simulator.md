# The simulator, and what it found

Fault tests on real processes run a few hundred schedules, and cannot repeat one. The coordinator and the worker
were written as state machines so that a seeded simulator could run the real code instead.
tests/sim/README.md says what it draws and checks.

## Choices

These were made by reasoning; only the kept option was built.

| Question | Options | Kept, and why |
|---|---|---|
| How does blocking store code wait? | Each piece of work as one atomic step; threads under a baton; fibers | Fibers. An atomic step hides every race inside a commit |
| Which fibers? | Boost.Context; `ucontext` | `ucontext`. Boost ends a fiber with an exception that the product's `catch (...)` would swallow. `swapcontext` is 1.3% of the profile |
| How does a crash stop a fiber? | Leak its stack; make every store call throw | Throw, so that 100,000 seeds leak nothing |
| How do tiny tables reach the paths of large ones? | Large tables; hooks; `Tuning` and an edited plan | The last. A seed takes 37 ms of CPU |
| How long may a healed core take? | 300 s; 200 s beyond what the workers compute | Both. Under the first alone, one slow worker with 174 s of honest work (seed 2347) looked worse than real stalls. For a while only the second held, with caps of 1,800 and 600 s. That was too lax, since it subtracts the sum of all workers' compute. With 300 s back, 6,000 seeds passed |

## Findings

Seeds are those of the commit before each fix; later commits draw differently. No seed gave a wrong row, a partial
version or a second version.

| Seeds | What happened | Fix |
|---|---|---|
| 19, 26, 50 (16 of the first 300) | A leader that heard the workers, but whose messages were all lost, stayed in office for ever | A worker is alive only while it answers pings |
| 627, 912 | A new leader with a slow clock stamped a job earlier than one already acknowledged, which then superseded it | A job's time is after all those in the queue |
| 8177, 10749 | Two leaders, and the one with the higher epoch cut off from the store. Workers followed it for ever | A leader that cannot renew marks its orders, and any other outranks it |
| 205, 793 | With out-of-memory errors injected, jobs hung: a failed tile kept its place, and a failed stripe stayed loading | Free the place; build again |
| 2310 | A job failed as one that kills workers, though fewer than ten had crashed. When many vanish at once, a task passes through those that have not yet timed out | Losses close in time count once |
| 1389, 2249 | Two equal commands wrote one file at once, and the slower blamed damaged working files | It now says what happened, and to try again. It still does not succeed |
| 73 | A repeated submit put an ended job back in the queue, and a new leader would have called it queued | Answer with its ending |
| 12253 (169 s) | A holder cut off from the store promised its chunks for 30 s, and that one load tripled the wait for the next repair | No promises while reads fail; the estimate at most doubles |
| 47 (189 s) | Every step waited 10 s for a worker without the store | Its tasks go at once to a second worker |
| 18662, 26592 (over 200 s) | A worker heard by the leader but cut off from its peers cost tens of seconds a step, and nothing said why | It pings its peers, and reports it. Those seeds then waited 24 s and 58 s |
| 55111 (193 s) | A stripe's only holder was cut off, and the workers that waited for it had no room for a copy | Any worker with room takes it |

In seed 45297, three builds of one index raced with a clean-up that had no
retention. One build's pinned files were replaced and deleted while it was being accepted, and it failed with the
documented message. The check was at first relaxed for that setting. On review that was undone, and the gap closed: a
build now pins again if the index was replaced before its folder could tell a clean-up to wait.

The run of 100,000 seeds was on "Notice a worker that cannot reach its peers", and found only 45297 and 55111.
Its clients heard 171,691 jobs commit, 22,136 cancelled, 9,584 fail on bad or overwritten input or on ten crashes,
and 2,100 superseded.

It was repeated on `0ae5c16`, with the strict check: all 100,000 seeds passed, and 173,146 jobs committed.

## At scale

One query stands for each block, and a tile takes the planner's time for 50M x 64 rows, on one-core workers of
0.67 to 1.33 times its speed, 2% of them halved again. Messages take 1 ms and no CPU, so these figures show only
that scheduling loses little. They are not a forecast. Every result equalled brute force.

| Run | Stripes x copies | Tile | Time | Busy | Candidates a query | Leader's messages |
|---|---|---|---|---|---|---|
| 1,000 workers, 4M queries | 100 x 20 | 100 ms | 81.2 s | 99% | 8.0 k | 2,202/s |
| 1,000 workers, 1M queries, sorted base | 181 x 11 | 54 ms | 21.5 s | 96% | 8.9 k | 2,400/s |
| 200 workers, 4,000 stripes | 4,000 x 2 | 59 ms | 119.8 s | 99% | 11.0 k | 1,920/s |
| The same, sorted base | 4,000 x 2 | 59 ms | 120.4 s | 99% | 11.3 k | 1,920/s |

The first and last rows are from "Simulate large clusters and running out of memory, and plant bugs", the others
from "Run the trials at scale side by side"; the planner changed in between.

With 32 workers on a job of 132 s, at the first of those commits: a quarter dying at 75% took 1.08x, a failover
1.00x, one worker paused for good 1.03x, and one ten times slower 1.04x.

With 1,000 workers and 1M queries, at the second:

| Blow | Time | Blocks redone |
|---|---|---|
| None | 21.5 s | 0 |
| A quarter die at 75% | 26.7 s, 1.25x | 436 |
| All workers crash at 50%, and are back after 10 to 12 s | 34.2 s, 1.59x | 1,782 |
| The leader dies at 50% | 22.0 s, 1.02x | 0 |
| One worker pauses for good at 25% | 21.4 s | 1 |
| One worker is ten times slower from 25% | 21.4 s | 0 |

The ideal for a quarter is 1.08x. On so short a job most of the rest is probably the 5 s of silence after which a
leader of 1,000 workers gives one up. The same blows on the job with 4M queries were not run to the end.

## Bad nodes

The release passed 100,000 seeds, and one worker without its output mount still spoiled a result. Every simulated
fault had made a node silent or slow, and none had made it wrong. Seeds now draw named hazards. Each was run alone on 60
seeds against the release's scheduler, to see that it bites.

| Hazard | Seeds that failed | Seen as |
|---|---|---|
| `output-unmounted` | 35 | A version without its parts |
| `input-unmounted`, `state-unmounted`, `output-read-only` | 46, 54, 35 | The job fails |
| `wrong-keys`, `wrong-serve` | 54, 54 | The job fails |
| `crash-loop` | 32 | "10 workers died" |
| `too-small` | 28 | The job is refused |
| `failing-allocations` | 28 | The job fails |
| `other-build` | 11 | The report does not name the worker |
| `damaging-worker`, `damaging-network` | 21, 18 | The job fails on a checksum |
| `standby-output-unmounted`, `standby-input-unmounted` | 39, 2 | A commit that no reader sees. Under the second, of an index, which lies among the inputs |
| `standby-state-unmounted` | 54 | An ending that is not stored; an accepted job unknown |
| `state-read-only` | 23 | An ending that is not stored; an accepted job refused |
| `slow-writer-clock`, `fast-cleaner-clock` | 32, 46 | A version's files deleted within the retention |
| `submit-during-restart` | 20 | A plan for some of the workers |
| `working-file-deleted`, `working-file-damaged` | 38, 38 | The job fails |
| `graceful-stop`, `slow-store`, `slow-links` | 0 | They cost only time, which `scale` measures |

A storm can hide every sound worker, and then no leader can tell a bad worker from a bad job. So half of the runs with
one hazard are calm, and only those check the plan's workers, `sat_out` and prompt failure.

### With the exchange

With every hazard drawn, 43 of the first 2,000 seeds failed, and none gave a wrong row. Later searches found the rest.

| Seeds | What happened | Fix |
|---|---|---|
| 125, 1754 | A worker had as many products as fit, and their receipts were lost with the leader. It had no room to run the tasks again, and nobody else was there | A task whose product the worker holds needs no room |
| 883, 1548 (20 of the 43) | The training's finding was lost. Workers had dropped the sample, the routes still showed it, and nobody asked for it again | A finding that is being made again counts as not stored |
| 3788, 3993 | A worker that could not read the plan answered pings, but no questions. Peers waited for ever, and since they called no store, its trouble never counted as its own | It sits out until it has read the plan |
| 4117 | The same, for a worker that had products, but could not read the finding to sort them by | Trouble of 15 s is a worker's own, if few share it |
| 5022 (104 s) | Two workers were cut off from their peers. Both waited for the same sound worker, which so had the most broken links, and sat out. Then the next one did | A worker that waits for a quiet peer pings three others too. Earlier broken links break ties |
| 4, 93 (21 of the 43) | The model was out of date: it let a writer's clock stamp files. The file store now reads the change time, which no writer can set | The store stamps them. The fault run still sets back real files' times |

Three more came from reading the code, and have unit tests or hazards. Workers that each met another bad row all sat out
with no verdict, if one was also lost. A state folder that refused a working file failed the job. A worker that damaged
all that it sent was asked again without end.

Three excuses of the auditor were wider than their reasons, and were narrowed. A coordinator without the inputs may now
only refuse, naming an input. One without the output may only let its own job fail. A worker that is too small excuses
only "does not fit".

## Links and the store

A link is shared equally by its transfers. One queue for each machine would be simpler, but a heartbeat would wait
behind every chunk for other peers, which TCP does not make it do. That option was not built.

Two first guesses were wrong.

- Charging each read its share of the real file gave 49 GB for a base of 13 GB: a tiny file is mostly footer, and is read
  several times over. A piece of work now pays for a file at most once.
- Dividing the bytes that 100 real workers shipped by their loading time gave links of 25 MB/s. The real ones read 20 GB
  from the store and scored after 53 s. Simulated ones had not begun to score after 100 s at 25 or 50 MB/s, nor after 70 s at 100
  (31 GB read). At 200 MB/s they had, with 20 GB, so that is the default. A loader that hears no whole chunk for 4 s reads
  it from the store, so slow links turn into load on the store.

With the release's planner and scheduler, on the test job:

| 978 workers | Stripes x copies | Time | Busy | Shipped | Store |
|---|---|---|---|---|---|
| Free messages | 17 x 114 | 101 s | 97% | | |
| 200 MB/s links, 450 MB/s store | 17 x 114 | 251 s, of which 91 s scoring | 39% | 2,377 GB | 74 GB |
| Real machines | 21 x 91 | Nothing scored after 331 s | | 1,350 GB | 72 GB |

The model shows the flood of copies, and the fivefold reading of the store. At 200 MB/s it does not stall: its store
never times out, and its messages cost no CPU.

On 100 workers with 400,000 queries, a store at a tenth of its speed took 2,649 s in place of 134 s. That is 19.7x, with 72
blocks redone, 4 extra copies, and 115 GB of store traffic in place of 15.

### With the exchange

`scale` now takes the planner's layout. The tiny job has as many chunks, stripes and blocks as the real one, with eight
queries for each block, and an answer counts by its rows. On 32 workers with 200,000 queries it showed:

| Trial | Before | Cause | Change |
|---|---|---|---|
| A quarter stop gracefully | 12 tiles redone | A holder left with tiles in hand | It stops claiming, and leaves once it has answered them |
| The store at a tenth | 3 tasks redone | The check of ids was thought late while it waited for the lists | Tasks that wait for the training are not late. Nor are reads while the store is crowded, though that alone did not help |
| A quarter die at 75% | 1.30x | With 49 blocks of 4,096 queries, every block was under way for the whole job | Smaller blocks where tiles are long |
| A quarter stop gracefully, again | 4 to 15 tiles redone, over 8 seeds | Holders claimed tiles that then waited 6 s behind the building of a new copy, and seemed late | A holder claims nothing while it builds: 0 in all 8 |
| A quarter die at 75%, again | 1.14 to 1.21x, with 3 of 8 seeds over 1.2x | Stripes left with slow holders got one copy at a time, and none in the last 38 s | Up to 4 at once among 24 workers, until the last 18 s: 1.14 to 1.19x over 16 seeds. Blocks of two thirds the size gave 1.13 to 1.29x |

An undisturbed run makes some further copies for its slower workers, so a slow store is held to that number, not to none.

## Kept stripes, filters and the newer outputs

A second independent check found that every simulated job had a base of its own and a whole table as its output. So no
seed had ever met a kept stripe, a filter, a partition, one file on a cluster, a refresh of a changed base, or an exact join
through an index. Seeds now draw series of joins on one base, with one thing changed between them.

| Seed | What happened | Fix |
|---|---|---|
| 1577 | A worker crashed. A filter left an index with no rows, and the join dealt lists that nobody had counted | With no chunk to read, nothing is exchanged |
| 8249 | A process that had written one file found the folder beside it empty, and deleted it. Another's job had just begun there, and failed | Only empty folders are removed |
| 11980 | A build was refused: the index was replaced and cleaned while its footers were read | It pins again |
| 69915 | A deposed leader still held a submit, and told a cancel that the job was "not accepted yet". Another leader had accepted it | It looks in the store first |
| 85104 | A job whose index was cleaned failed with the error of its three bad workers, since each sound one named another file | An error at a task ranks above one that only a few share |

Two failures were the simulator's own.

- **It charged each tile the time that the planner predicted.** A second job on a base is planned with the speed that the first
  showed, and a tile of two pairs that takes 0.2 s shows a very slow core. So tiles grew to 8 s (seed 2866 and four others).
  Work now takes the seed's fixed time alone. Before, the prediction had added microseconds.
- **It could draw more work than its cap allows.** Three joins that share a tuning of 12 stripes and blocks of two queries gave
  one slow worker, busy 93% of the time, over 300 s of tiles (seed 36651). The caps stay. A seed whose forced tiles could take
  the survivors over 150 s gets quicker tiles.

Random storms did not reach one known gap in 8,000 seeds, even with the guard removed: a leader that is paused as it writes
one file, while another finishes the next job. `coordinator_test.cc` stages that, and fails without the guard.

## Planted bugs

`tests/sim/plant_bugs.py` caught all ten, within 3,000 seeds:

| Bug | Seed | Seen as |
|---|---|---|
| A reply counted twice | 211 | Wrong rows |
| A stripe skipped once it has no holder | 1183 | Wrong rows |
| A chunk counted twice | 23 | Wrong rows |
| A chunk missed | 5 | The stripe's own check fails the job |
| A tie dropped at the floor | 24 | The wrong one of two rows with one id |
| A log entry without put-if-absent | 340 | A version overwritten |
| An outcome without put-if-absent | 729 | A published result that changed later |
| A kept stripe that ignores the base's version | 6 | Wrong rows |
| A kept stripe that ignores the metric | 615 | Wrong rows |
| A job accepted but not queued | 108 | It never ends |

Two later ones were missed in 1,000 seeds of `tight-plan`, and are not in the script:

- A worker that does not count its own products. The leader counts them too, and is wrong in about one seed of 5,000.
- A failed worker that is never called back. Only sound jobs get a tight plan, so this rests on `tests/e2e/failures/test_stranded_jobs.py`.
