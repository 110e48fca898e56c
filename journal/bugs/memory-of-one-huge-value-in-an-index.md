# One huge value took an index's build past `--memory`

**Found by** an independent test of the fixes to indexes' memory. `fbaab8e` has it too.

**How it showed.** With one carried text of 16 MiB, a build took 278 MiB under `--memory 200M`. With 30 MiB it took 472 under 300M. The index was right.

**Cause.** `BytesToWriteRun` plans three copies of a run of average rows. Parquet's writer also holds a page three times, and copies a least or greatest value several times more for its statistics.

**Fix.** A file with a value over 1 MiB gets no statistics, and its text is not copied for the cast. A run with a row too long for its share of the memory is written alone on its worker.
If the free memory does not hold it even then, the job ends with both figures.

**Test.** `test_an_index_with_one_huge_value`, for a build and a refresh.

**Cost.** Such runs are written one at a time. The refusal comes when the run is written, since no footer tells how long one value is.

Under `--memory 300M`, a value of 30 MiB now takes 265 MiB, against 475 at `2475b0b`. One of 36 MiB is refused, where that release took 559. Each was run once.

**Still open.** With three values of 60 MiB, a build took 350 MiB before its refusal. The likely cause is that several runs gather their rows at once, before any is measured
(`tests/known_issues/test_several_huge_values.py`).
