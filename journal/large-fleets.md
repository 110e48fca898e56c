# Large fleets, and a store that cannot keep up (overruled in part by [one rule for copies](relief.md))

Its rule for further copies of stripes has been replaced.

Real figures are single runs of the test job (4M x 50M x 64) on one-core virtual machines, with MinIO on 16 more. Their
traffic goes through tunnels that use the machine's own core, about 20 ns for each byte shipped. The hosts are shared:
the same job differed by a factor of two from one hour to the next, so only runs of one hour are compared.

## The problem

Release 0.1.0 did not finish on 978 workers. It chose 91 copies of each stripe, and each worker that found a peer slow
went to the store, which made the store slower and more peers late. Every remedy for a slow *worker* is more work, and
so it is the wrong remedy for a slow *store*.

## One bound for the whole fleet

| Option | Verdict |
|---|---|
| Each worker backs off by itself | 1,000 workers with one request each are still 1,000 requests. Not built |
| The leader hands out slots, and adapts their number to refusals and latency | Kept. It knows who waits, and a slot passes straight to the same worker's next read |

While the store is busy, nothing is run twice and no copy is added.

## A rehearsal with 600 workers on 100 machines

Six processes to a machine cost a tenth of a large cluster, and showed what the simulator had not, because its messages
take no CPU. APPROX took 154 s, and 54 s on a warm base, against 30 and 11 s with 100 workers.

| Seen | Cause | Change |
|---|---|---|
| The bound fell from 128 to 5 in the first seconds of each job | Every worker read the plan and looked for the output's folder at once. Both are one object, so two MinIO servers got 1,200 requests, and refused them | The plan passes down the tree of the findings. A worker checks the folder before its first store call, or at a random time. Those refusals no longer count |
| It was back at only 32 when the job ended, 50 s later | After one refusal it grew by 5% a period, for ever | Growth quickens for as long as the store refuses nothing |
| The leader used a third of its core when idle | A heartbeat and its orders cost about 0.4 ms, and each finished step sent all routes to all workers | A finished step is told only to those who get a task. The lists of workers and holders are sent only when they change |
| 940,000 tiles, where the planner expected 41,000 | A block's few odd queries probe all over, so it sends nearly every stripe a tile in each round | The model counts that, and so takes fewer stripes, or fewer workers |

My first guess for the slow exchange was the network. It was the rehearsal: reads go to the first workers in order of
address, so all six processes of 16 machines read the whole base. I did not confirm that, and one process to a machine did not show it.

## 300 workers

| Job | Stripes x copies | Tiles | Cold, s | Of that, scoring | Warm, s |
|---|---|---|---|---|---|
| APPROX | 300 x 2 | 542,000 | 49 | 12.2 | 16 |
| APPROX | 200 x 3 | 366,000 | 39 | 9.0 | |
| EXACT | 85 x 7 | 106,000 | 50 | 18.3 | 24 |

The store needed 25 s to deliver the inputs once. A profile of one worker under APPROX showed 20% of the time in nearjoin's
own code and about 45% in the network stack and the tunnel; the host took a further 18%. Half of the tiles were scored in under 0.5 ms, and each
had cost six messages. So a tile with at most a sixteenth of a block's queries is now sent unasked, which takes two.
A holder declines it if its queue is full, and is then only made offers for a second, so a slow holder still sheds load.

The simulator also showed tiles being run twice only because they waited behind a full queue, while their owner's latest
tiles had met idle holders. Lateness now allows for a full queue.

## The planner's speeds

The planner uses what the cluster's latest jobs showed: the store's bytes a second, and the cores' speed on that base,
pruning included. Measuring the pruning on a sample at admission was not built. It would add seconds to every job on one core.
And pruning grows with the size of both tables (a query costs 45, 108 and 390 µs on 1M, 4M and 20M rows), so a sample
would be wrong by a factor that depends on the data. The layout hardly depends on it: 100 workers get 50 x 4 either way. Only `explain` needs it, and
without a measured speed it says that it assumes no pruning.

## Copies that cure nothing

A worker that idles while its block waits for busy holders gets a copy of that stripe. With no fault, 100 workers under EXACT
made 120 such copies at first, and 27 to 33 with a limit on how many load at once. Nearly each was of another stripe, so no
stripe was hot: every core was busy, and short waits were chance. These copies may now take 1% of the fleet's time. That alone took a
simulated loss of a quarter from under 1.2x to 1.29x, so each lost copy adds one to the allowance.

## 978 workers

Both joins finished at the first try, in 39 and 58 s, with the rows of one process. [The last section](#978-workers)
has the table. The store needs 22 s, and the rest is a chain in which most workers have nothing to do: 3 to 4 s of admission through one
MinIO server, 5 s of sampling, 2 s for APPROX's own sample, and 8 s of scoring for about 1 s of work on each core.

The planner used every worker, and with measured speeds it took more copies, because its model hides their shipping behind the reading.
That made APPROX slower: 130 x 15 took 43 s, and 293 x 5 took 39. The model also lacks admission, and the rounds of a block that
is its owner's only one, so it predicted 14 s for a warm job of 23.

**Losing a quarter late in a job went badly.** APPROX took 84 s, and EXACT had not finished after 108 s. The workers fell silent at one instant,
yet the leader's log shows them lost in a trickle over 30 to 40 s, and its client could not reach it. It then suspended sound workers
for their broken links to the silent ones. No profile was taken, so the cause is read from the log and the code:

1. Losses are noticed over one heartbeat's interval, 1.2 s, and each tick with a loss sent every worker all routes: 20 MB from one core.
2. A tick that comes half a second late counts as a pause of the leader itself, and is not held against silent workers.
3. So each broadcast put off the next losses, which caused the next broadcast.

Workers that are nearly overdue are now lost with the first, and new holders are announced at most every 2.4 s among 978. The simulator
cannot show any of this, since its messages take no CPU. It has yet to be timed on real machines.

A trial with the store capped at a tenth of its traffic told nothing. It came just after 878 machines were removed in mid-request, and
MinIO had stopped answering before the cap was set. The job was refused at admission, with exit code 4.

## Mistakes in measuring

Keeping an idle cluster of one version on the machines while the other version ran got the release's workers killed for lack of memory.
Those runs were dropped, except for the first two, which lost one worker each.

## The figures on 100 and 978 workers

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

The **test job** is 4M x 50M x 64 from `nearjoin generate`, 13.8 GB, at k=20. It ran on virtual machines of one
Zen 5 core and 4 GiB: one for each worker, one for the coordinator, and 16 for MinIO unless said otherwise. Times are seconds from starting the client to
the commit. The machines share hosts, and their traffic goes through tunnels that use their own core, so shipping a byte is far dearer
than on a real network. The same job can take half as long in a quieter hour.

### 100 workers

These runs of the test job were made within one hour, at commit `766a07e`.

| Job | nearjoin | 0.1.0 | Gain | Read from the store, GB | Shipped, GB | `explain` |
|---|---|---|---|---|---|---|
| Exact | 82 (80-86) | 241 and 300* | 2.9 to 3.6x | 14.7 | 121 | 84 |
| `--approx` | 40 (39-45) | 193 and 171* | 4.3 to 4.9x | 14.7 | 48 | 47 |
| Exact again, on the warm base | 55 | | | 1.1 | 64 | 52 |

- A starred run shared the hosts with other machines that were starting. Each of the other two lost one worker.
- `explain --cluster` was asked before each job, once the cluster had run one of its kind. Before that it assumes no pruning, and
  predicts 13 minutes for the exact join.

### 978 workers

This is the test job at commit `766a07e`. Release 0.1.0 did not finish. In the same ten minutes the store needed 22 s to deliver the inputs once to 200 readers
(`bench/read_once.py`). One exact and one approximate result were compared with those of one process, and have the same digest.
The results of the runs with losses were not compared.

| Job | Stripes x copies | Seconds | Over the store's time | Admitting, loading, scoring | Shipped, GB | `explain` |
|---|---|---|---|---|---|---|
| Exact | 88 x 22 | 58 | 2.6x | 4, 37, 18 | 423 | 111, with no pruning known |
| Exact again, on the warm base | 88 x 22 | 23 | | 4, 3, 16 | 107 | 14 |
| `--approx`, first job | 293 x 5 | 39 | 1.7x | 3, 26, 8 | 94 | |
| `--approx`, with measured speeds | 130 x 15 | 43 | 1.9x | 3, 29, 9 | 228 | 36 |

So ten times the workers make the exact join 1.4 times as quick, and the approximate one no quicker: both mostly wait for the store.
While they score, workers are idle for over half of the time.

### A quarter of the workers lost

The lost workers fell silent, without closing their connections. Each figure is one run, as a multiple of an undisturbed one.

| Workers | Job | Lost during the exchange | Lost late in scoring |
|---|---|---|---|
| 100 | Exact, of 48 s | 1.36x | 1.12x |
| 100 | `--approx`, of 24 to 30 s | 1.0 to 1.2x | 1.0 to 1.3x |
| 978 | Exact | 1.23x | Not finished after 108 s, when the run was ended |
| 978 | `--approx` | | 2.0 to 2.2x, and the lost workers came back after 27 s |

The rows for 100 workers are from an earlier hour and commit, `78fb557`. Among 978, the coordinator fell behind and took up to 40 s to notice
all the losses, probably because that commit sent all routes anew after each. A leader that sends only their changes, as it now does, has been timed
with losses among 100 machines, but not among 978.
