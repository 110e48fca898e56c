# A worker kept more of an earlier job's stripes than the next had room for

**Found by** an independent test of the manual.

**How it showed.** A lone worker of 2,400 MiB kept eight stripes. Three more joined, and the next job, with wide queries, had
room for three on each. The first worker kept all eight, and reached 2,796 MiB.

**Cause.** The leader adopted every stripe in a worker's heartbeat.

**Fix.** It adopts only as many as the plan has room for, those with the fewest copies first. The worker drops the others.

**Test.** `KeepsNoMoreOfAnEarlierJobsStripesThanFit` in `tests/cluster/coordinator/stripe_copies_test.cc`.

**Cost.** In that case the dropped stripes are read again.
