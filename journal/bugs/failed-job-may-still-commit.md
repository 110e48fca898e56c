# A job was told as failed although it was, or could still be, published (overruled by [the verdict](../verdict.md))

**Found by** independent tests of commits and of the manual, and one of clients' records.

**How it showed.** A job exited 3 while readers saw its rows. Or its delayed log entry landed after `clean` had deleted its files. A stored decision was also published after `VACUUM` had taken its parts. A job whose output was down or full could not be cancelled.

**Cause.** A stored decision to commit became a failure on the last try, with nothing to stop a write that was on its way. Parts were checked only before the decision. A cancel waited for the output before it was stored.

**Fix.** A publisher checks its parts, notes the version in its own folder, looks for its probe, writes the entry, and looks for the probe again. Whoever gives the job up deletes the probe, and then looks for notes (`delta/attempts.h`). If a noted version is still free, it takes that with an entry that changes nothing. If it cannot, the job waits. A cancel is stored first.

**Rejected.** A second write-once record under `--state` would be lost with the first. Telling a refused write from one that may land needs every retry inside the store's client to be certain, and the first may have been cut off.

**Tests.** `tests/job/withdrawal_test.cc`.

**Limits.** A `VACUUM` in the moment between the check and the entry still goes unnoticed. A `.parquet` file has no version to take, so a job whose last write gets a lasting error fails, although an earlier copy of that write could land.

**Cost.** A job whose log entry is refused for good waits, where it used to fail. With all of these fixes, a tiny join without a cluster took 141, 297 and 178 ms, against 190, 168 and 203 ms before (means of 20, alternately, on a busy machine). On S3 a commit makes several more requests in a row, which was not timed.
