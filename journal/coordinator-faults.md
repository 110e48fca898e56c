# A coordinator that is bad, not dead (overruled in part by [the verdict](verdict.md))

A job whose output cannot be seen now has an unknown ending.

## The problem

Three faults of 0.1.0 came from a coordinator that kept running. A standby without the output mount wrote the log
entry to its own disk and reported a commit. A leader whose state folder refused the outcome told clients that the
job had failed, and later committed it. On 978 machines the leader's own record drew 429s, and any silence of 3 s
in that record meant a takeover.

The options below were weighed by reasoning. Only the chosen ones were built, so there are no figures for the rest.

## Seeing the output

The plan's author leaves a probe in the part folder. A leader that does not find it neither runs nor commits the job.

| Then what | Why not, or why |
|---|---|
| Fail the job | A good leader may be a minute from returning, and losing a coordinator must only delay a job |
| Resign, and stay out for a while | With two blind coordinators the lead goes round, and between turns nobody can cancel |
| **Name the probe in the leader's record; a standby that can see it takes over** | Chosen. The lead moves only to someone who can help, and there is always a leader to answer clients |

A deleted folder looks the same as a missing mount. The two are told apart by history: a leader that saw the probe
earlier fails the job after 10 s without relief, and one that never saw it waits until the job is cancelled.

A leader that lacks the mount when it admits a job writes the probe to its own disk. No worker finds it, so the job
fails. Handing that job to a standby would need the workers to vouch for the probe before the plan is stored, which
puts another round trip before every job. It was not built.

## Seeing the state

A coordinator with an empty folder elects itself, and nothing in its store says that it is wrong. Preferring the
older folder fails when the bad machine starts first. So each folder has a random identity, and the workers vote.
A worker that finds no identity abstains: counting it against the coordinator would let workers without the mount
stop a cluster that the others could run.

The first version led unless it was outvoted, and the simulator broke it within 20 seeds: the blind coordinator
asked before the real identity existed, or while no worker could answer. Now a folder must be confirmed by workers
once before a leader accepts a job in it, or calls one unknown. The confirmation is stored, so a cluster with no
workers still answers for its jobs.

## A busy store

A longer timeout would slow every takeover. Instead the standby asks the leader directly. A leader that answers
keeps its place for 30 s plus three of the standby's slowest reads; one that does not is replaced after 3 s, as before.
That let a leader which alone was cut off from the store hold on for 30 s, and the simulator's clients ran out of
patience, so it now stops answering after ten failures in a row. The election also has a thread of
its own, since pinning a large input occupies every store thread for as long as it takes.

## Round trips at the start and the end

A join of 100 rows with 100, on a cluster of one worker, with MinIO behind a relay of 300 ms a round trip. The output
had 6 to 8 versions. Old and new ran alternately, three times each, and every result equalled brute force.

| Seconds | 0.1.0 | Now |
|---|---|---|
| From submit until the job is accepted | 9.95, 10.55, 11.87 | 4.44, 4.46, 4.80 |
| Until it starts | 10.5, 11.1, 12.1 (35 to 40 round trips) | 4.4 (14) |
| Committing, without storing the ending | 3.1, 3.4, 3.8 (10 to 12) | 1.6 (5) |
| The whole job | 16.3, 17.1, 18.7 | 8.5, 8.5, 8.9 |

The old figures grew with each version, since log entries were read one by one, and every job's folder was examined
in search of strangers even where a log proved whose table it was. Now the entries are read at once, the output is
pinned beside the inputs, and a job that this leader has just stored starts without looking for earlier progress.
Most of what remains at the start is opening the two inputs, one after the other.
