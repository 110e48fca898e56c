# An index passed `--memory` where its long values lay together

**Found by** independent tests of the bound on memory.

**How it showed.** With 20 kB of carried text in one topic of 20, a build took 706 MiB under `--memory 250M`, and a join through
the index 678. With long text in the first quarter of the rows, a build took 614 MiB under 350M.

**Cause.** Runs were cut by rows, and a join took each of an index's rows for an average one. A build's read could take all
the memory, although other reads ran beside it. Its plan had no room for the pages of carried columns.

**Fix.** A run with too many bytes is cut further: into runs of their own or, in a refresh, into further files. Each file's name
has its bytes. By those a join cuts its chunks and deals its stripes, and a refresh decides whether to keep the runs. That build and
join now take 191 and 192 MiB.

A build's read gets its share of the spare memory. If that is too little, it starts again once the other reads have ended, and
takes what the system says is free. The second build takes 285 MiB. An earlier try gave such a read only what the plan leaves,
and so refused a build that takes 452 MiB under 500M. That one still runs.

**Tests.** `tests/e2e/memory/test_memory_of_indexes.py` and `tests/partition/row_weights_test.cc`.

**Cost.** File names of format 4 have one more field. A build with text has up to as many empty tasks as runs. On three cores of a busy machine,
a build of 300,000 x 64 with text took 1.0, 1.0 and 1.1 s, against 1.2, 1.0 and 1.1 s at fbaab8e. A join through it took 0.5 s three
times, against 0.6, 0.5 and 0.6 s. Builds that read chunks again took up to twice as long, in single runs: 8.9 s against 4.5 s at worst.

**Left.** A chunk is held twice while it is read. If that does not fit, the build ends with both figures, where smaller chunks would have done.

An independent test of this fix found two more bugs, both since fixed: [one huge value](one-huge-value-rewrote-the-index.md), and
[a filter that keeps the long rows](memory-of-an-index-that-keeps-long-rows.md).
