# Jobs side by side

## The problem

A cluster ran one job at a time. A job of 0.3 s with `--priority 9` took 28 s behind one of 35 s. Small jobs left most workers idle, and four rules said when a job in trouble lets others go first.

## Where an urgent job's workers come from

Crews are disjoint, since a plan may use all of a worker's memory. Three ways were built. The long job is exact, on four workers with a core each, and the small one comes at a fifth of it.
Each is one run on a busy machine, where other programs took 16% of the cores, and 35% in the last row.

| Way | The small job | The long job alone | With the small one | Commits |
|---|---|---|---|---|
| Lend a few workers | 0.4 s | 15.6 s | 16.7 s | "Run jobs side by side" |
| Pause the long job | 0.5 s | 14.9 s | 17.1 s | "Try pausing a running job for an urgent one", "Remove the pause for every urgent job" |
| Keep a sixteenth in reserve, and at least one | 0.2 s | 18.5 s | 19.3 s | "Try keeping a sixteenth of the workers in reserve", "Remove the reserve of workers" |

A reserve costs every night at least 6% of the fleet. A pause drops every block in flight. Lending costs a lone job nothing, so it is the rule, and the pause remains for an urgent job that needs most workers.
A loan does cost what the worker held. So the one that joined last goes first, and a stream of small jobs keeps to the same few.

A borrower keeps the plan for the whole fleet. With a plan for its one worker, one bad machine would fail it. Its crew grows by each worker that sits out.
A job that is itself at fault must fail on a third of the fleet, so it stops borrowing after three, and waits for free workers.

## Measured

| | `17d5bdc` | Now |
|---|---|---|
| The urgent job among 8 workers on 4 cores, one run | 28.1 s | 0.6 s |
| 200 small jobs at once on the same, alternating | 16.4, 12.5, 11.8 s | 11.1, 10.3, 9.8 s |
| A quarter dies at 75% among 32 simulated workers, 16 seeds, against the commit before | 0.96 to 1.30x | 0.99 to 1.42x |

The 200 jobs gained 1.2 times in the quieter runs, where 1.5 was the aim. Their clients share the four cores, and the jobs need 5.5 s of them as single processes.

Among 100 workers on 4 cores, the urgent job took 4.4 to 8.8 s, against 0.3 s alone and a target of 2.6. It waited 0.3 to 1 s for its 6 to 9 workers. The other 90 kept the cores, also from the leader,
so that run cannot show the target. It needs real machines.

## Not built

- One bound on store calls for all jobs. Each job backs off by itself.
- Waiting for a lent worker's block to end, which would save that block and delay the urgent job by it.
