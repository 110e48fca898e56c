# Two cases that cost time (the first is open)

The first has no expected-failure test, since it does not fail every time.

**Sound workers sit out on lossy links.** Found by a rerun of the cases of known faults. 32 workers on links of 2 MB/s with short queues build an index. One or two were called cut off in
2 of 8 runs at `c703876`, and in 2 of 9 at `409186e`, so the change for split racks did not bring it. Which of the crew's rules fires was not read, and no fix was tried.
The simulator does not show it: 32 workers that exchange a base of that size over links of 2 MB/s all take part, with each of eight seeds. Its links have no packets to drop, and so no TCP that backs off.

**`vector IS NOT NULL` on DuckDB's large pages.** Found by an independent test of filters. For 130,000 vectors of 256 dims it took 24 CPU seconds, or 59 under `--memory 350M`, where
`--invalid skip` took 0.6 and 2.6. Each step of the filter decoded the page from its start, with 30 times the page faults. Fixed: a filter now reads only a list's levels.
`test_a_filter_for_null_vectors_decodes_each_page_only_a_few_times` holds that.
