# A job that was refused committed, and Ctrl-C reported an old commit

**Found by** independent tests of the queue and of reused ids.

| How it showed | Cause | Fix |
|---|---|---|
| A new leader refused a job. The old one woke, stored its plan, and the job committed | A refusal stored nothing | A leader proves its lead between a draft's marker and its plan. A refusal looks for markers of that id, and if it finds one, races for `plan.json` with a failed job |
| Ctrl-C on an id whose records had expired reported the old run's commit | The leader's memory of endings overruled the store | It forgets an ending once the store shows another run, or none |

**Tests.** `test_a_refusal_keeps_out_the_plan_of_an_earlier_leader` and `test_ctrl_c_reports_no_commit_of_an_expired_job`.

**Cost.** One more look at the epochs for each job, and a listing for each refusal. A refusal that follows a try of unknown outcome uses up its id.

**Remainder.** A refusal stores nothing if the leader may not list the output, or while a command with the same id and other options is being admitted.
Both were [fixed later](refusal-was-not-stored.md).
