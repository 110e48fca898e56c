# Four faults of one node that cost more than a delay

**Found by** an independent test of failing disks, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A leader that alone had lost the output's bucket never yielded | A bucket counted as the same for all | It is watched as a dead mount is. Throttling does not count, and a standby waits for a second plea after 13 s | `LostBucketTest` |
| A job waited for good for a deleted output | Every worker had to say that it was gone, and one with a dead mount says nothing | Two thirds are enough, if none finds it | `AWorkerWithADeadMountDoesNotKeepAJobWaitingForADeletedOutput` |
| A job failed for a brief lack of open files | Every error of scratch was a lasting one | That one is passing | `ALackOfOpenFilesIsAPassingFault` |
| One EIO left hidden files beside a `.parquet` result | Without a cluster, the clean-up had one try, and a failed draft had none | The first has three, the removal of empty folders two, and a draft one | `test_failed_deletes.py` |

`clean` exits with 4 at one EIO. That is no bug: it has no `--patience`, and may be run again.

**Cost.** Looks at a job's buckets, while it has a fault and there is a standby.
