# A join beside a running Spark stream read a part of a committed batch

**Found by** an independent test of the fixes to streams' folders. `fbaab8e` ignored the log altogether.

**How it showed.** With a writer that committed many batches a second, up to 34 of 115 joins lacked some files of their last batch, with exit code 0.

**Cause.** The listing had passed those files' places before they were written, and then saw the batch's entry. A file that the log names and the folder lacks is allowed, as old ones are deleted.

**Fix.** A folder with such a log is listed twice. The entries come from the first listing, and the files from the second.

**Test.** `Streams.AreListedInWholeBatchesWhileTheyRun` failed before.

**Cost.** One more listing, of such folders only.
