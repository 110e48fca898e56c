# Near its least memory, a job had so many blocks that their records passed `--memory`

**Found by** an independent test of fleets and of the planner's limits.

**How it showed.** 1.5M queries with `--threads 9 --memory 130M` got blocks of four queries, and passed the limit within 10 s.

**Cause.** Blocks shrink until they fit. Nothing counted what the leader, in the same process, keeps of each: 2.3 kB while
the job runs and 4 kB at its commit, measured on 30,000 blocks.

**Fix.** The plan for a lone worker counts those records. If they do not fit, blocks grow to the size that takes least memory in
all, and then the tables give way. That job now gets blocks of 818 queries, and runs. Only if neither helps is a job refused.

**Test.** `ALoneWorkerHasRoomForTheRecordsOfItsBlocks` in `tests/planner/cost_model_test.cc`.

**Cost.** A plan changes only if it has over 1,024 blocks and no room for their records.

An independent test then found that a cluster's only worker was refused for those records, which another process keeps. They now
count only without a cluster. The test is `test_a_clusters_only_worker_needs_no_room_for_the_leaders_records`.

At first, records were not counted under `--block-rows`, and 30,000 such blocks took 143 MiB under `--memory 130M`. Those blocks now grow until
their records fit. A like job takes 98 MiB, where it took 126. The test is `ChosenBlocksGrowOnlyIfTheirRecordsDoNotFit`.
