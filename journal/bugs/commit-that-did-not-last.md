# A reported commit did not last, and half an entry stopped later jobs

**Found by** an independent test of commits. The last case was known, and partly mended.

| How it showed | Cause | Fix |
|---|---|---|
| A job exited 0 as its disk turned read-only, and its version was gone at the next mount | `EROFS` from a folder's `fsync` was taken for "nothing to sync" | It fails the write. Only a folder that was there already, on a read-only mount above ours, is passed over |
| A delayed entry won its put after another tool had checkpointed and trimmed the log, and no reader saw it | A won put was taken for a commit | If a checkpoint is at or past the entry, the log is read again, and the job commits anew unless it is there |
| A job was killed while MinIO had its entry on one drive of two. Later jobs called the table damaged | Such an object is listed and blocks other puts, but only some reads find it | A listed entry is read up to 500 times. If its job never ended, the next job puts the same bytes again, which makes it whole |

Writing other bytes over half an entry was rejected: a sound entry can look the same while the store lacks a quorum. With
one drive's copy removed by hand, 7 of 20 reads found the object. On one core, MinIO always hears the same drive first, and all 500 reads
can fail. That is now a passing fault, and no longer a damaged table. A `CopyObject` found such an object 1,200 times of 1,200 on three cores, but a reader
would need to write for that, so it was not built.

**Tests.** `tests/store/replacing_test.cc` and `tests/delta/lasting_test.cc`.

**Cost.** Two listings for each commit to a table.
