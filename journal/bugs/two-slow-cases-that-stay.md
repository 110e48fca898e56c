# Two cases that cost time (open)

The first has no expected-failure test, since it does not fail every time.

**Sound workers sit out on lossy links.** Found by a rerun of the cases of known faults. 32 workers on links of 2 MB/s with short queues build an index. One or two were called cut off in
2 of 8 runs at `c703876`, and in 2 of 9 at `409186e`, so the change for split racks did not bring it. Which of the crew's rules fires was not read, and no fix was tried.
The simulator does not show it: 32 workers that exchange a base of that size over links of 2 MB/s all take part, with each of eight seeds. Its links have no packets to drop, and so no TCP that backs off.

**`vector IS NOT NULL` on DuckDB's large pages.** Found by an independent test of filters. For 130,000 vectors of 256 dims it takes 24 CPU seconds, or 59 under `--memory 350M`, where
`--invalid skip` takes 0.6 and 2.6. It no longer fails midway. By the code, each step of the filter decodes the page from its start, although the levels alone would answer it. That is speed work, and was not tried.
`tests/known_issues/test_slow_filters.py` counts its page faults, which are 30 times those of `--invalid skip`, and twice with small pages.
