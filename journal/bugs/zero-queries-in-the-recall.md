# Zero queries are left out of the recall (open)

**Found by** an independent test of approximate answers. `Calibrate` drops queries without a direction, which are still only probed.

**Tried.** Marking them in `WhichQueriesProbe` left them with no rows at all, since only a plan that may run short sends such queries
to every stripe. That was undone.
