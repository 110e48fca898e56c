# Iceberg snapshots lost files

**Found by** an independent test of Iceberg outputs.

**How it showed.** Under `snapshot-loading-mode=refs`, each commit deleted the last snapshot's files. A restored job deleted its own.

**Cause.** Python took a partial list of snapshots for all. The program trusted records that a restore can set back.

**Fix.** Python asks for all snapshots, and deletes nothing if the snapshot log names one that it lacks. The program deletes no part at all.
Keeping offers for ever would not survive a removal of orphan files, and a restore sets any file's age.

**Test.** `test_snapshots_that_a_catalog_does_not_load_keep_their_files`, `test_a_backup_from_before_a_jobs_end_costs_its_snapshot_no_file`.

**Cost.** A cancelled or killed job's parts stay until the next commit for those rows.
