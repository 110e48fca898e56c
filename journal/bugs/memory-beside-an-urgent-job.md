# An urgent job took a worker past `--memory`

**Found by** an independent test of `--memory`.

**How it showed.** A worker with 3 GiB took 3,765 MiB.

**Cause.** A search that was under way kept the old job's stripes for many seconds, while the new job loaded its own.

**Fix.** A search stops at its next task once its job has left the worker. A new job that would not fit beside what the
process holds begins only when the old work has returned. It waits at most 2 s for work that does not compute, so a
store that hangs for one job does not hold up the next. What such a hung call holds is still not counted.

**Test.** `tests/e2e/memory/test_memory_between_jobs.py`, and `Pool.GivesUpWorkThatIsNoLongerWanted`.

**Cost.** That wait, and one atomic load for each task of a search.
