# A job on a registered copy of an Iceberg table deleted the original's result

**Found by** an independent test of the fixes to the Python package.

**How it showed.** After `register_table`, a job on the original and then one on the copy left the original unreadable.

**Cause.** Both have one UUID, and so one folder of offers. Each took an offer that its own snapshots lack for uncommitted.

**Fix.** A registration claims an offer before it commits, and marks it as committed afterwards. Parts go only if the offer has neither
another's claim nor that mark. The mark alone would not cover a client that dies in its commit, and the claim alone would not tell two
catalogs with the same settings apart. Whoever deletes first marks the offer as dropped and looks again, so one of two rivals gives way.

A job that still awaits its commit can lose its parts to a later job on the other registration. Its commit is then refused.

**Tests.** `test_a_job_on_a_second_registration_spares_the_commits_of_the_first`,
`test_a_job_through_a_restored_catalog_spares_the_commits_that_it_lacks`,
`test_an_offer_that_a_second_registration_is_deleting_is_not_committed`.

**Cost.** Two empty files and a few listings for each commit, not timed. Parts whose commit failed under other settings of the catalog are
left to Iceberg's removal of orphan files.
