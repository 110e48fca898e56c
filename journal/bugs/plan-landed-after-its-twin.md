# One of two equal commands failed with a false cause

**Found by** an independent test of repeated commands.

**How it showed.** Of two overlapping `.parquet` commands with one id and no cluster, one said that a worker did not see the job's folder.

**Cause.** The first to end deleted the other's marker with the id's records. Only another run's plan was checked for that.

**Fix.** A command's own plan is checked too, and the command then tries again. It keeps its turn, so it ends as superseded if its twin began later.

**Test.** `test_a_plan_may_land_after_its_twin_has_ended`.

**Cost.** One more look for each such job.
