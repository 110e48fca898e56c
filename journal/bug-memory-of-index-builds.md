# An index passes `--memory` where its long values lie together (open)

**Found by** independent tests of the bound on memory.

**How it shows.** With 80 kB of carried text in one topic of 40, a build took 945 MiB under `--memory 200M`, and a join through
the index 825. With 100 kB in 2,000 adjacent rows, a build took 243 MiB before it failed.

**Cause.** Runs are cut by rows, and a run is written and loaded whole. A build's read may take all the memory, although other rows wait in it.

**Tried.** For adjacent rows, a read was given only what the plan's other reads and waiting rows leave. That held the bound in eight
of the nine trials that had passed it. But the waiting rows may not be there yet: it refused a build that takes 452 MiB under
`--memory 500M`. Cutting runs by bytes was not tried. A refresh keeps its runs, and joins size their stripes by the runs' rows.

**Test.** `tests/known_issues/test_passed_bounds.py`.
