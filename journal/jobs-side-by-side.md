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

A job with over 48 files has no plan until workers have opened them. It borrows by a guess from the preview at its admission, so that the next night's job costs this one no workers.

## Many small jobs

200 jobs of 1,000 x 20,000 x 64 at once, on 8 workers, gained only 1.2 times from the above. They are bound by CPU, and each was planned for all 8 workers, so they still ran one at a time.
CPU seconds on 3 cores of a busy machine, one run each. The clients take 11 more, nearly all in the dynamic loader.

| Option | Workers | Leader | Commits |
|---|---|---|---|
| Each on the whole fleet | 16.9 | 4.1 | |
| Equal shares of the fleet, with the same layouts | 12.0 | 4.0 | "Try dividing the fleet equally among tiny jobs", "Remove the equal shares of tiny jobs" |
| **A layout for one worker while there is any other job, if that costs under a second.** Jobs that end together share a write of the history | 4.7 | 2.6 | |

A share alone still scores 64 small tiles where one would do. The layout saves the workers' time, and the history the leader's, of which it took a quarter.

## Measured

Seconds on an idle machine with 32 cores of an AMD EPYC, alternating. The three clusters ran at once, on cores of their own.

| | Workers, cores | `17d5bdc` | Now |
|---|---|---|---|
| 200 small jobs at once | 8, 4 | 14.3, 14.6, 13.9 | 6.9, 7.3, 9.4 |
| | 8, 8 | 9.7, 10.1, 10.1 | 4.1, 4.0, 4.0 |
| An urgent job of 0.1 to 0.2 s, while a long one runs | 8, 4 | 18.1, 18.8, 19.2 | 0.4, 0.6, 0.4 |
| | 100, 20 | 19.5, 20.5, 19.5 | 0.7, 0.6, 1.2 |
| The long job alone | 8, 4 | 37.4, 35.8, 34.0 | 33.2, 33.6, 32.8 |
| | 8, 8 | 23.6, 22.2, 24.3 | 24.5, 22.6, 23.6 |
| | 100, 20 | 31.5, 30.9, 29.8 | 30.9, 29.7, 30.0 |

In the run of 9.4 s, the nodes took 22 s of CPU where they otherwise take 15. The cause was not found, and five more runs did not repeat it.

If a quarter dies at 75% among 32 simulated workers, 16 seeds took 0.96 to 1.30 times the calm run before jobs ran side by side, and 0.99 to 1.42 just after.

## Not built

- One bound on store calls for all jobs. Crews are disjoint, and each worker has a bound of its own, so several jobs can have no more reads under way than one. Each backs off by itself, which also keeps an urgent job's reads from
  queueing behind the night's. With a store that refuses a ninth request in flight, 24 small jobs on 8 workers took 17 s and had 26% of 4,135 requests refused. `17d5bdc` took 137 s, with 29% of 13,613. Each is one run on a busy machine.
- Waiting for a lent worker's block to end, which would save that block and delay the urgent job by it.
