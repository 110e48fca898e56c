# The documents disagreed with each other

**Found by** an independent listing of the project's promises, which met 15 disagreements.

**Cause.** A fact was stated on several pages, and a change rewrote only one of them.

**Fix.** Each was settled by the code or by a run of the program. The page that owns a fact states it, and the others link there.

| About | What holds |
|---|---|
| A filter that no query passes | The job fails if it would replace rows, and otherwise commits and warns |
| When a bad row, or a job that does not fit, shows | It may be after acceptance. Nothing is committed |
| The types of ids | A Delta table changes those that it lacks |
| An earlier job replacing a later one's file | It [no longer can](earlier-job-replaced-a-later.md) |
| A job that waits | `failures.md` says when it lets others pass |
| A busy store and the leader | The leader stays, unless it fares far worse than a standby |
| Outages | They only delay. A folder that is gone is no outage |
| `verify` after an input has changed | Exit code 3 only if it also finds faults |
| Repeating a `--job-id` | After exit code 4, use it again unless the job has failed. It names one job for as long as its records last |
| Signals | Ctrl-C cancels a cluster's job, and only stops a local one. Under `NEARJOIN_PARENT`, so do SIGTERM and SIGHUP |
| Whose error it is | Workers are counted, not machines. Those of 0.1.0 cannot connect, so they are not named |
| When records go | At least a week before the latest job, and only by `clean` |
| Older indexes | Joins [take no rows from them](index-rows-that-are-not-the-bases.md). Those of 0.2.0 show other readers their removed rows until a refresh |
| Reading the base once | It holds for stripes of chunks too, whose holders share the reads |
| Upgrading a cluster of 0.2.0 | The changelog has the step |

The same reading found that `recall --partition` and the slow-scratch rule were described as before their fixes, and that the cost
of a filter had two sets of figures.

**Test.** `tests/e2e/usage/test_manual.py` runs the examples, and checks the links and the names of options, fields and metrics. No test
compares what two sentences mean. `test_upgrade_from_0_2_0.py` goes on from that release's stored records.

**Cost.** None.
