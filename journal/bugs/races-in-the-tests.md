# Races in the project's own tests

**Found by** running the tests in a loop beside other load, which showed the first, and by reading them. The next two were forced.

| Race | How it was shown | Now |
|---|---|---|
| The fault run looked at a client's sockets just after another thread had collected that client | Seed 2 stopped with `NoSuchProcess` | A client that is gone has asked |
| A killed node's ports were free until its restart, so another test's `cluster up` could take one. So was MinIO's, before it started and while it was down | All four ports of a killed cluster could be bound as `cluster up` binds them | The test holds each port without listening on it. Callers are refused as before |
| Tests polled for a file, and then paused or killed a job that lasts under a second. The signal could come after the job's end, or too early | Paused between its queue marker and the sync of that, the slower of two equal commands is not yet accepted. It rightly ends as superseded, and its test failed 4 times of 4 | `defects.paused_after` preloads a library, with which the program pauses itself at that file. The two such tests in `test_order.py` pause at a part, and both still fail on `fbaab8e` |
| A case of known faults expects the lowest address to train an index's lists, and slows only that worker | Since [workers are shuffled](task-ran-ahead-of-a-rolling-replacement.md), a quick one often trains, and it can be done before the case looks. The case failed there in 4 of 12 runs on idle cores, and in none of 16 on busy ones | `test_an_index_outlives_the_only_worker_that_has_its_lists` has the same sizes. Whichever worker stores the lists pauses itself, and dies once the leader has its receipt |

## Waypoints under churn

`test_under_churn_the_sample_and_short_blocks_are_stored[approx]` failed once in CI. Under churn, a waypoint is due after 0.1 s of scoring.
On a fast CPU the median tile took 0.03 s, so a whole job stored only two waypoints, each for a moment. The test now pauses the workers
for 0.15 s, which makes a tile long enough on any CPU. `TrailTest` holds the rule itself, with a scripted clock.

## Calls that a bucket swallows

`ABucketThatSwallowsCallsTakesFewThreadsAndHoldsUpNoOther` allowed 100 threads, but the rule allows them by the time that has passed. At a load of 800 the loop took
199 s and used 247, which is within the rule. The test now holds the count to the rule for the time that it took, which is 33 for one second.

## A late answer from the test before

`AnOutageThatHasEndedCountsOnlyAsOneDeadline` failed once in a full run, with a deadline of 0.86 s in place of 0.05. The test before it leaves calls behind, and one answered
after the next had begun, so the process learned to wait longer. Delaying one such call by 175 ms repeats the failure. That test now ends only once all its calls have answered.
