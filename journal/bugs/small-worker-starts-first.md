# An accepted job failed if a small worker started first

**Found by** an independent check of a record of clients' requests.

**How it showed.** A job with `--min-workers 1` waited for four workers. The one with 100 MiB came half a second before
the others, and the job failed with "does not fit".

**Cause.** Its first plan was made for the workers of that moment, and a refusal ended it. The plan that follows the
opening of many files had the same flaw. The simulator's auditor excused both.

**Fix.** A job that has never had a plan says what it needs, rests, and is planned when other workers come. An opening
whose job does not fit leaves the planning to the leader. The auditor now excuses only the refusal of a new job.

Waiting for ever would hold a Slurm or Spark allocation whose workers are all too small. So the job still fails once no
worker has come for 45 s, while three quarters of the most that the cluster has had are up.

**Test.** `SmallWorkerFirstTest`, and the simulator's hazard `too-small`.

**Cost.** An accepted job that can never fit fails up to 45 s later. On a cluster that has shrunk by over a quarter, it
waits until it is cancelled.
