# Two false endings after an output was deleted

**Found by** the simulator, in 3 of 9,000 seeds of `--retries`. Both need a job without a cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A table was deleted just after a job's commit. The job's retry reported that commit, and left the new table without rows. By reading, 0.4.0 has this too | An ended job's copy was read from the old folder and written to the new one, where it answered for the id | Both go through one held folder (`Dequeue`) | `AJobWithoutAClusterLeavesNoEndingInTheNextFolder` |
| A command without an id published a file, which was deleted at once. After a later job, it was called superseded. No release had this | Its next try found no outcome, and took itself for one that had never proposed to commit | Only a first try may say so. A later one is unknown | `ACommandWithoutAnIdThatMayHavePublishedIsNotSupersededInANewFile` |

**Cost.** One more folder is opened when such a job ends.
