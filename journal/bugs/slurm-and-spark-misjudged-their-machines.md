# `slurm.sh` hung or joined twice, and Spark workers got half their memory

**Found by** an independent test of the launchers, with a stand-in for Slurm.

| How it showed | Cause | Fix |
|---|---|---|
| The job waited for ever under `--mem 0` or `--mem-per-cpu` | Each worker failed on its `--memory` | The script reads both variables, and otherwise leaves the default |
| So it did with one of three machines lost at its start | It waited for three quarters, rounded up | It repeats its command with a quarter fewer every 15 s |
| Requeued, it finished the join and ran it again | Each start made up a job id | It takes the id of an unfinished job with its arguments |
| A worker alone in its executor got half of that memory | Unset executor cores were taken for the machine's | They are read from the executor's command line |

A job id made of Slurm's own would be simpler. But `scrontab` and a second join in one allocation repeat that, and would get an old report
with no new join.

**Tests.** `tests/e2e/cluster/test_slurm.py`, also with stand-ins, and `test_the_life_of_a_borrowed_cluster`.

**Cost.** One more request to the leader every 15 s.
