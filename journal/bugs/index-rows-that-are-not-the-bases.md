# A join took rows from an index that were not its base's

**Found by** independent tests of indexes and of upgrades.

**How it showed.** A join through an index exited 0 with other rows than without it, when:

- it named the base's paths in another order than the build, so each id was that of another file's row;
- another tool had updated the index, or deleted and appended as many rows;
- a column of the filter had been widened, or a new folder had turned its times into text. A refresh did not mend that;
- 0.2.0 had built the index with a filter that it got wrong, or from a file that one of the same size and time had replaced.

Two refusals had the same root: `--differ-on` a folder of times ended with exit 1, and a join by positions under a filter on
folders was refused however often the hint was followed.

**Cause.** An index's rows were used unless a known sign spoke against them. The join and the refresh each had their own list of signs, and both
lists were short. Files were compared as a set, and then paired by number.

**Fix.** Lists only steer a search, and rows are the answer. So a job now takes rows only from an index that it can vouch for, and otherwise takes the lists and
reads the base, as it already did for skipped rows. `index/coverage.h` says once what the rows depend on, for joins and refreshes. The property
`nearjoin.files` shows whether the files are those that nearjoin left. Files are paired by URL.

The format is now 4. No earlier index's rows are used: one of format 3 may have been refreshed with the wrong rows, and nothing in it shows that.
The code that read the rows of formats 1 and 2 is gone.

Refusing an edited index by the log's `dataChange` was considered. Log entries expire, so it would need this fallback anyway.

**Tests.** `tests/e2e/indexes/test_index_rows.py`, and the tests of indexes in `test_upgrade_from_0_2_0.py` and `test_upgrade_from_fbaab8e.py`.

**Cost.** 100k x 2M x 64 under APPROX on three cores, alternately, with equal digests:

| Join | Seconds |
|---|---|
| `fbaab8e` | 1.67, 1.58, 1.56 |
| Now | 1.49, 1.59, 1.58 |
| Now, through an earlier or compacted index, until its refresh | 2.05, 1.76, 2.27 |
