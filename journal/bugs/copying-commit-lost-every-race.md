# A commit that copied many files lost every race for a version

**Found by** an independent test of the fixes to tables.

**How it showed.** A commit that [copies](null-column-after-compaction.md) 120 files had not ended after 105 s on S3, while another process committed every 6 to 8 s. Alone it took 39 s.

**Cause.** The copies were made once. But each try read the column in every original again, and looked for every copy, between reading the log and writing the entry.

**Fix.** The commit remembers what it saw in each file, and finds its copies with one listing. A further try makes no request for a single file that it has seen.

**Test.** `Retypings.ACommitThatCopiesManyFilesEndsWhileOthersKeepCommitting`, in which a rival commits after every 60 requests.

**Cost.** One more request for each copy. These are seconds for 1,500 small files on a file system, with old and new run alternately on a busy machine:

| | Before | After |
|---|---|---|
| Alone | 5.3, 4.1, 4.4 | 3.7, 4.7, 5.6 |
| Beside an entry every 0.15 s | 6.8, over 40, 29.1 | 9.9, 5.7, 5.5 |
