# A late log entry spoils a table that was made anew (open)

**Found by** an independent test that followed the manual.

**How it shows.** The store answers a write of entry 2 with an error, and delivers it only after the retry has succeeded, the
table has been dropped and a new one made in its folder. The new log then has a gap, and jobs refuse the table as damaged.
No row is lost or wrong.

**What was tried.** A request cannot be recalled, and put-if-absent cannot depend on which table is there. Filling the gap
would make the stray entry the current version, with files that do not exist. Deleting it is safe only if it provably
belongs to another table, which entries do not say, and no other Delta writer would leave the gap alone meanwhile. A gap can
also mean a lost entry, so nearjoin deletes no log entry.

**Test.** In `tests/known_issues`.
