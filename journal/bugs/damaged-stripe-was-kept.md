# A worker kept a damaged stripe for every later job

**Found by** an independent test of the data path.

**How it showed.** After one bit had flipped on its scratch, a worker sat out of every job on that base until it restarted. Once over a third of the workers had ever
had such a flip, every such job failed.

**Cause.** A worker kept its stripes for the next job whatever had happened to them. The next job compares only their fingerprints, which are in memory.

**Fix.** A worker keeps no stripes after a job in which a read of its scratch failed, by a checksum or by an error of the disk. Dropping them after any lasting error
would have been shorter, but then one job's bad queries would cost the next job its loaded base.

**Test.** `test_a_damaged_kept_stripe_costs_its_worker_one_job`.

**Cost.** None without faults.
