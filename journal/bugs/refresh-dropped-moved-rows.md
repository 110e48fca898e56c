# A refresh dropped moved rows for good

**Found by** independent tests of refreshes and of upgrades.

**How it showed.** After its base was compacted, an index went from 8,050 rows to 50, and exact joins through it were wrong, all with exit code 0.
It took a mount that went during a listing, a lost `_moves` file, or an upgrade during a refresh. With a lost file, a narrower filter lost rows at once.

**Cause.** Moves were found by listing a folder, so an unseen file meant that no row had moved. A refresh took such rows for removed, and a narrower
filter took them for ruled out. Two attempts shared one name for different moves. Nothing compared the index's rows with the base's.

**Fix.** See [the design](../index-row-sums.md). A file of moves is named by the hash of its bytes, and the log names each one. A refresh commits only
if its runs add up to the manifest's sums. A narrower filter leaves out only the rows of files that it is known to rule out.

Counts cannot show what an earlier index has lost or kept stale, so the format is now 5. With an earlier one, joins read the base, and a refresh
builds it afresh. So do the unfinished jobs of earlier generations. That also ends the wrong rows and failed small joins of 17d5bdc's indexes, which said 4 too.

**Tests.** `tests/e2e/indexes/test_index_wholeness.py`, `Moves.AreRefusedIfOthersHaveTakenTheirName`, and `test_a_join_takes_no_row_from_that_index_or_its_cache`.

**Cost.** One full build of each index. The times are in the design.
