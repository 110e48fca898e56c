# A control plane for one core (overruled in part by [one rule for copies](relief.md))

Its rule for further copies of stripes has been replaced.

## The problem

On real machines the leader of 0.2.0 lost its lead with no fault in two large jobs of four, and one run lost 50 sound
workers for a moment. Each change of crew or copies sent every worker all routes, 17 MB among 978. A leader that was
held up took every gap for its own pause, so its clock stood still. The full job has 820 workers and 50,000 reads, where
whole routes would have been 100 kB to each worker every two seconds.

## Liveness

| Option | Verdict |
|---|---|
| The loop stamps heartbeats, and forgives its own gaps | The old way. A busy loop forgives everything |
| A thread of its own for heartbeats | Not built. The transport already has a thread that stamps every arrival |
| The transport keeps a clock that skips its own pauses, and forgets a closed connection | Kept. A closed connection is then endless silence, and needs no event of its own |

Real processes, eight workers and two coordinators on a loaded machine, one run each:

| | 0.2.0 | Now |
|---|---|---|
| From SIGKILL to the loss | 1.88 s | 0.05 s |
| Two workers stopped, and the leader stopped for 0.55 s of every 0.6 | Not lost in 15 s | Lost in 5.4 s |
| All ten nodes on one core, through a job of 7 to 8 s | No loss, no takeover | The same |

So a local run does not reproduce the lost lead. Two likely causes were removed on reasoning alone: admission's threads
had the loop's priority, and a standby's question had to pass the leader's loop. The network thread now answers pings.

## Changes, not state

| Option | Verdict |
|---|---|
| The leader sends each worker the changes | Not built. Ten pushes a second to 820 workers is more than its core, at 200 µs a message |
| Changes ride on the answers to heartbeats | Not built. A new keeper would take a second to be known |
| A log that is pushed down the relay tree | Kept. The leader sends 40 messages a second, whatever the fleet |

The tree has four children to a parent, not sixteen, since a finding of 20 MB crosses a parent's link once for each.
Findings travel in pieces of 1 MiB, so depth costs little.

A scripted fleet drove the real scheduler for 420 virtual seconds: 820 workers, 50,000 reads, 4,920 stripes, and a
quarter killed near the end. It sent 12,556 messages of routes, 1.5 MB in all. It took 14% of a shared core, and 0.11 s
in its worst tick. That leaves out sockets and TLS. Before the board counted each worker's products, the same run had
not finished after 100 s of CPU, in a less optimised build.

In `simulate scale --workers 32 --queries 200000`, the new protocol took the leader from 304 messages a second to 175.

## Five thousand workers

`leader_bench` drives the real coordinator through 1.2B x 15B x 256, with 740,000 tasks and 19 minutes of reading. Each worker reports once in 5 s, yet the leader reviewed all of them
ten times a second. These are shares of a core in each minute of the reading, without sockets. Each is one run on a machine with a load near 100, where the same code varies by a third.

| Change | Share |
|---|---|
| Before | 120 to 175%. In a quicker run, 295% in the minute in which a quarter died |
| A review each `workers / 512` ticks, and at once if the fleet changes. Orders no longer walk the tasks of the dead | 32 to 45% |
| Hash tables by address, products in a vector, and the routes compare the crew only when it has changed | 19 to 30%, but 48% among the last reads |
| Stragglers are sought among leased tasks only. Not kept: nearly all are leased, and each then needs a look-up | Up to 89% there |
| Stragglers are sought less often, the more tasks are open | Up to 30% there |

Before the last change, the whole job took 27% with a quarter killed in its scoring, and the loop was held for 0.7 s at most. Workers of one core gave 22% over 900 s, and 50% in the minute of the loss.
`transport_bench` adds 21% for 5,000 peers that send 1,900 messages a second, although it answers twice as many as the leader does. So the sum is just under half a core, and above it
after a loss. No run has had both together. What is left is mostly look-ups by address, and the decoding of each heartbeat's products. Numbered workers would remove the first.

## After the full run

The real leader of 599 workers used 38% of a slow core while a client polled it. I suspected the polling, wrongly: it used about as much in four minutes with no such client.
`leader_bench` now asks twice a second too, which takes 1.3% of a core among 5,000. Over half of the time at 599 went to reviews, seven for each heartbeat.

| Whole jobs, side by side on a busy Xeon, once each | 599 workers | 5,000 | In the minute in which a quarter of those die |
|---|---|---|---|
| Before | 8.9% | 34.7% | 53% |
| A review as often as in a small fleet, counted in heartbeats, and one walk of the roster where there were two | 4.8% | 25.1% | 43% |
| Heartbeats name their products by plain numbers | | 22.7% | 41% |

An earlier pair of the first two gave 35.3 and 26.6%, and 45 and 57% in that minute, under a load that varied. Sockets and TLS add 17 to 18%, measured apart. So the sum is 40%, and **about 60% for a minute after a loss**.

## What was merged, and what it cost

`Relieve` had five brakes. Its successor is one rule, which adds no copy in a calm run, where `Relieve` added eight.
Those copies were not useless. Without them, slow workers held up the job after a loss, since a repair took all workers
for equally quick. It now weighs their measured speeds. In `simulate scale --workers 32 --queries 200000`, with a quarter
killed at 75%:

| Seconds | Seed 0 | Seed 1 | Seed 2 | One copy of 96 stripes |
|---|---|---|---|---|
| `Relieve`, and the old protocol | 239 | | | |
| A copy when most workers idle | 283 | 270 | 290 | 265 |
| **The same, and repairs by speed** | 243 | 260 | 267 | 258 |
| Already when a quarter idle, and sooner | 249 | 265 | 271 | 271 |

A worker that became ten times slower still cost 1.20 times the calm run, since its partners were overloaded and few
others idle. So speeds are measured over 4 s, and one under a quarter of the mean causes a repair: 1.12, 0.99 and 1.02 for
the three seeds. The losses then take 250, 270 and 253 s. A quarter proved to be within the noise of
a merely weak worker, so the line is now a sixth. All of this is EXACT; APPROX's speeds are noisier, and untried.

The calm run of seed 0 took 203 s with `Relieve`, and takes 208.

The checks of a coordinator's mounts became one poll. An identity file in each root would have removed more, but nodes
on one machine have no roots, and inputs may be read-only, so a leader that lacks an input could no longer leave the job
to a standby.

The aim was to take 1,200 lines out of `cluster`. The log, the relay's pieces and the products' changes took about as
many as the merges gave.

## Coroutines

Most of what was left was not mechanism but its plumbing: each wait was a callback, with a method and some members of its own.

| Change | Lines |
|---|---|
| `Future`, and the waits of `Scope` | +150 |
| Admission, the election, the checks of mounts and a job's ending as coroutines, in four classes where there were nine. Heartbeats name all products, since the changes saved 200 bytes and the leader compared the whole sets anyway | -510 |
| A task, a block and the plan's arrival as coroutines. One turnstile in place of three queues | -270 |

| Who owns a waiting coroutine | Verdict |
|---|---|
| The object whose method it is | Not built. A hook that destroys the object would destroy a running frame |
| The callbacks that can resume it | Kept. It lives exactly as long as the callback did that it replaces |

`cluster` and `planner` were to end under 9,530 lines, and have about 10,000. The mechanisms that remain are each held by a
promise or by a measured gain. Deleting the request for missed routes, for one, would leave the workers below a silent
quarter to the leader.

## Quicker repair

A killed quarter, as a multiple of the calm run, in `simulate scale --store 5e9` with four seeds. It falls as scoring begins, so
losing nothing but the cores would cost about 1.24 in the first two jobs.

| Workers, queries, base | Calm, s | Copies follow the burden | **And no lone copy where two were planned** | And all planned copies |
|---|---|---|---|---|
| 32, 100k, 2M | 6.9 | 1.27 to 1.60 | 1.25 to 1.31 | The same |
| 100, 200k, 5M | 9.1 | 1.56 to 1.61 | 1.31 to 1.36 | 1.28 to 1.35, with five times the copies |
| 32, 12k, 20M, planned with one copy | 14.7 | 1.16 to 1.49 | The same | The same |

A lone copy on a weak worker set the pace, and so short a job has measured no speeds. A first measure after 0.2 s gained nothing.

A graceful stop once ran a tile twice. I took that for a flaw of its check, wrongly: a stopping worker at half speed had a full
queue, and missed the limit of lateness by 0.3 s. The limit now allows for one more tile.

One worker of 32 at a tenth of its speed, with 200,000 queries and twelve seeds. The calm run takes 165 s, give or take 7%.

| Option | Mean, s | Worst, s |
|---|---|---|
| **A repair by measured speeds** | 168.0 | 181 |
| And the routes leave it out | 167.7 | 195 |
| The same, from a quarter of the mean speed | 174.8 | 199 |
| Copies from a burden of 1.05, not 1.15 | 166.1 | 181 |
| The same, with speeds that have no noise, as only the simulator can | 163.2 | 175 |
| All of that, by queries scored in place of pairs | 164.0 | 203 |

None was kept. The fleet is back at its full rate within 20 s. What varies is the end of the job, calm or not, where a backlog
at the weakest holders drains.

Speeds are still not weighed where queries probe. A worker's predicted load over its busy time would serve with one copy, but
claims even out busy time where there are more. Pairs a second would call a worker with cold stripes slow. The simulator's
tiles all take equally long, so it cannot judge either.

## What the simulator found

- A read that waits for lost lists held the slot that the sample needed. Now a step holds no slots while its inputs are
  being made again.
- That rule then turned a harmless loop into a hang. Steps of a training were made again for ever after the lists
  existed, since workers drop their products at once. They now close when the lists are made.
- A worker without the state folder wrote its list of skipped rows to its own disk, if it had the plan from a peer. Only
  the narrow tree put such workers in small clusters.
- With half of the workers away, a bad worker's error tied with the job's own, and was reported in its place. Errors that differ
  now wait for the absent.
- With one queue for all of a core's messages, 13 sound workers of 1,000 were lost behind the rows that they were
  sending. That was the model's fault: the transport lets small frames overtake.
