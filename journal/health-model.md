# One model of health

## The problem

A worker could sit out in twelve ways, each with its own timers, and a suspension never faded. Yet a slow CPU was none of them: a quarter at a tenth of its speed cost
up to 4.4 times the ideal in passes. Three machines with broken links took 18, 31 and 39 s to find. Steady churn failed a sound job, since ten workers died on one task.

## The design

| Part | Rule |
|---|---|
| `Health` | Each symptom is a number. One that is past its limit, and four times that of the worker a third of the way down, is a strike. A third at most are out |
| Broken links | They are laid to the end that has the most, and their ages add up to 20 s. One link gets TCP's time, and 32 take under a second. The pings that open connections at a job's start are the first test |
| `Patience` | Store calls, links and the leader all wait three times the longest silence that has lately ended |
| `SuspectTasks` | A task needs ten victims, plus four times what the other workers' deaths predict. A witness that stays out tells churn from a job whose every task kills |

## How many must meet an error

A lasting error fails the job once over a third of the fleet has met it. The question is which fleet.

| Count | What goes wrong |
|---|---|
| The crew | A small job beside a large one may be lent just the two bad workers of eight |
| The living workers | A leader that is cut off loses the sound ones first, or a job begins while half restart |
| The most there have ever been | After 600 shrink to 4, no verdict comes. A bad job that was planned for 8 waits for ever |
| The living, and the lost fading by half in 20 s; or the planned, if more. Taken | Once half have been away for 11 s, two bad workers of the four left fail a new job. That is outside the promise |

The roster keeps that count, so it outlives a job. A second memory in each crew, which held it for 15 s more, was removed. The price of counting the whole fleet is that a small bad job
must fail on a third of it. It may borrow only two such workers from a running job, and then waits for free ones.

## A worker that lacks only the store

In the full job, one of 600 workers lost its way to S3 as scoring began, and two others did briefly. A strike took their stripes and products out of the routes, so rows that they could still serve were read again.
Scoring nearly stood for two minutes, although needless copies of stripes had a part in that. Now such a worker stays in the routes and gets no tasks, and others copy its stripes from it, as after a SIGTERM.
It leaves altogether if it has another symptom, or meets an error while it serves. In a simulated job on 16 workers, that saves reading 333 MB again, but no time: both took 158 s, against 154 undisturbed.
It has not run on real machines.

## Measured

Four cores of a busy machine, and one run each unless a range is given. The same undisturbed job took from 21 to 28 s, so distrust gaps under a third.
Times are multiples of the ideal, for eight workers in pairs, on a base of 2M x 64. The figures for `17d5bdc` are from an earlier day.

| Fault | Job | `17d5bdc` | Now |
|---|---|---|---|
| A quarter gets a tenth of its CPU | EXACT; EXACT in passes; APPROX in passes | 1.1; 1.9; 4.4 | 1.2; 1.1; 1.2 to 1.3 |
| A worker replaced every 2 s | EXACT; APPROX | 1.4; 1.4 | 1.0 to 1.5; 1.3 |
| Every 1 s | EXACT | 2.1 | 2.0 |
| Every 0.5 s | EXACT | It fails | It goes on, but had not ended at 3.3 |

Among 64 workers in network namespaces, three that reached only half of their peers cost a job of 2.7 s another 3.4 to 4.5 s, in three runs. Exactly those three sat out.

## What failed, and what was left out

- **Comparing a starved worker with the others' latest measure.** Of 192 workers on four cores, 17 sound ones sat out and 44 tasks ran twice, since the rest had last
  computed in a quiet moment. Now a worker at ease reports its worst time: none sat out or was lost, and one task ran twice.
- **Shorter blocks against the quickest churn.** Blocks of 7,500 queries in place of 14,000 did not end that job, and nor did four copies of each stripe.
  Its status mostly shows it reading again: each block needs rows of every reader, and a reader lives 4 s. Blocks stay capped where tiles are long anyway, which
  loses less in a crash. That gain was not measured by itself.
- **Waiting as long as a repair would take before a loss.** Not built: it would add a read's time to every real loss of a silent zone. Learned patience costs nothing while the network is prompt.
- **Failing a job once a task has failed on three workers that pass their tests.** Not built: of 600, 150 may share a defect that no test sees. The vote of a third stays.
- **Ages alone.** They made a clear cut and a relapse wait, and a hung call was not compared with the others' slow ones. Now several dead links among prompt ones, of which the other end
  confirms one, need no wait. Split racks then cost a simulated job under 4.5 s.
- **Learned patience alone.** Of 256 sound workers on eight cores, two were lost in one run of three. A worker that reports crowded cores now gets longer, and the one repeat lost none.
  Such a fleet still makes 20 to 340 extra copies of stripes.
- **Learning from workers that came back from a loss.** One pause of 5 s made every later loss take up to 10 s to notice. Crowding shows first in silences under the limit, so only those teach now.
- A worker takes 7 to 17 s to be found slow, since the watch sees only the compute lane, and jobs begin by reading.
