# A second process of a job wrote its published copies again

**Found by** a reading of the commit's [copies](null-column-after-compaction.md), and then shown on real processes.

**How it showed.** One command ran twice at once. One process was paused in its commit, and the other committed. The first then replaced 60 files of the
current version. They had the same bytes, so no row was lost, but a job that reads a file takes a new one for a change.

**Cause.** A copy is an upload, which replaces what has its name.

**Fix.** Before a copy replaces a file, the commit looks for its job in the log, and stops if it is there.

Taking over any copy that exists would save the work too. But its writer may have died before it was durable, or whole on each of MinIO's drives, and
only writing it again ensures that.

**Limit.** A process that is paused between that look and the end of its upload can still replace that one file, with the same bytes.

**Test.** `Retypings.ASecondProcessOfAJobLeavesItsPublishedCopiesAlone`.

**Cost.** One more request for each copy, and a reading of the log for each that is made again.
