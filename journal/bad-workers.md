# A worker that is bad, not dead (overruled in part by [the model of health](health-model.md))

The absences for passing faults now follow one rule, and fade.

## The problem

In release 0.1.0 the first lasting error on any worker failed the job, and one worker without the output's mount could
commit a result that nobody could read. Kills, pauses and partitions had broken nothing.
[simulator.md](simulator.md#bad-nodes) counts how often each kind of bad node bit, and [coordinator-faults.md](coordinator-faults.md) covers coordinators.

## Whose error is it?

"No such file" means a bad worker if its mount is missing, and a bad job if the file was deleted. The error cannot tell.

| Option | Verdict |
|---|---|
| Sort errors by kind | Fails on the example above. Not built |
| Fail when a second worker meets it | Two bad workers of eight are within the promise. Not built |
| Fail when more than a quarter meet it | Built first. Two bad workers of eight failed a job that was planned while a sound one was restarting |
| More than a third | Kept |

So that a bad job still fails promptly, a failed task is given to many workers at once, not to one after another.
Machines are counted, not restarts.

## Proof before writing

Each job puts a small file in its output folder, and a worker makes no store call for a task until it has seen that file. The leader
also lists the parts before it stores the outcome, which catches a mount that goes away later.

## Passing faults

A worker that restarts, cannot reach the store while others can, or has the most broken links is suspended for 4 s, and
for twice as long each time. Leaving it out for good would let one short partition take a third of the fleet for the whole night.
