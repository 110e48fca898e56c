# A job committed twice after an Iceberg table's data path changed

**Found by** an independent test of the fixes to the Python package.

**How it showed.** After `write.data.path` changed, an old `job_id` ran again, and replaced a later job's rows. A job that was submitted
before the change could not be committed.

**Cause.** Offers, and the records of jobs without a cluster, were sought only in the present data path.

**Fix.** Each commit notes its folder in a table property. A job goes to the folder that has its records, be it a noted one or the default,
and is committed from there. A look at the snapshots' summaries would have missed expired and uncommitted jobs, and other options.

**Tests.** `test_a_job_id_commits_once_whatever_the_data_path_becomes`, `test_a_job_is_committed_after_the_data_path_has_changed`.

**Cost.** One listing for each earlier data path, for a job with a `job_id`.
