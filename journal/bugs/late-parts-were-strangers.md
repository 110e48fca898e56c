# Late parts of a deleted output blocked its folder

**Found by** an independent test of the fixes to deletions.

**How it showed.** An output was deleted under a running job, whose workers then wrote a few more parts. Every later job,
and `clean`, refused the folder for holding files that nearjoin did not write.

**Cause.** A job without its probe no longer deletes its parts, and only the notice or a probe vouched for `data/`.

**Fix.** So do the parts' own names, which lie under a run id. `clean` frees a cluster's after the retention period. [The others](late-parts-stay.md) needed another fix.

**Test.** `test_parts_that_were_written_after_the_output_was_deleted_are_no_strangers`.

**Cost.** None.
