# Accept a job first, and plan it later

## The problem

A job waited in the leader's memory until its workers were up, since a plan needs a fleet and only a plan was stored. `status` showed it all the same.
Of eight jobs that were submitted in turn to a new cluster, up to seven ended as superseded. Eight known issues had the same cause, and each earlier fix had
added a rule to the leader's memory: twins of a command, acknowledged jobs, held ids, abandoned submits. A new leader had none of them.

## The design

A job looks at the probes in its output, then at the log or footer, and takes a turn above all that it finds, as in Lamport's bakery. Its own probe shows that
turn. One put-if-absent then stores the request. Nothing is shown before that.

| Choice | Taken | Why not the other |
|---|---|---|
| A turn is a counter, or a time that is raised above the others | The time | A command that waited must go before those that began later, and a counter leaves no room. Logs, footers and reports also keep their form |
| A new record for the request, or a `Plan` without steps | The `Plan`, in `plan.json` | Every release's records are then requests already, and the commit, `clean` and the tools read one kind |
| Always plan at the start, or lay out at admission too | Both, if the workers are up | A job that does not fit is still refused, and a job whose fleet stays needs no second write |
| The client prepares and then accepts, or sends one request | One | A late acceptance keeps its early turn, so it harms nothing. Two leaders never share a run id, so neither can delete or revive the other's probe |
| Any coordinator admits, or the leader | The leader | A takeover takes 3 s, and commands that wait for it keep their order |

A job that has seen its `--min-workers` gets a plan at once, even in the middle of the queue. Otherwise the loss of one machine during the night's first job would keep the second waiting for ever.

## What failed

- **A margin of a tenth of the wait for every pair.** Two commands 0.5 s apart, in a takeover of over 5 s, would get either order. The margin is only there for a job
  that may have been accepted before the other began. A probe's stamp, or the admission in a committed job's report, shows when that cannot be, and then the times decide.
- **A new turn for each draft.** An index is drafted again if its output changed meanwhile, and under load the second draft went behind a build that began later. It keeps the first one's turn.
  The margin also counted a slow write where the node's clock was right, and is now only what a clock can drift.
- **Ignoring waits of up to 250 ms.** A whole job can begin and commit in 150 ms, and the test of a submit that is held up on its way failed. It is 40 ms.
- **Acknowledging a job in a state folder that no worker has found.** In one seed of the simulator, a coordinator without its shares refused a sound job. It could as well have
  acknowledged one onto its own disk. The job is stored and shown, but its client keeps asking until a worker has found the folder.
- **Letting the first command to arrive give the turn.** An earlier one with the same id may arrive while the draft is made, and its job then replaced a later result. The draft is made again with that one's time and schedule.
- **Reading every probe.** Each failed try leaves one, so on a store that fails a call in twenty, every try was longer than the last. A job now reads one of its own.
  With calls of 10 s, the job missed 3,000 s in 8 of 24 seeds after that, and in 6 once a draft got four tries at being stored.

## What remains

- A command that was told to try again has stored nothing. If a second one with its id is accepted first, the job has that one's turn. That is now the rule.
- A draft whose request may still land must keep its probe. The job's end deletes those of its other tries. If it is never accepted, only `clean` does.
- A job of an earlier release shows no turn in its probe. Its own cluster reads its plan; others go by the clock, as before.
