# One huge value takes an index's build past `--memory` (open)

**Found by** an independent test of the fixes to indexes' memory. `fbaab8e` has it too.

**How it showed.** With one carried text of 16 MiB, a build took 278 MiB under `--memory 200M`. With 30 MiB it took 472 under 300M. The index was right.

**Cause.** By those figures about 13 copies of the value are held while its run is written, and `BytesToWriteRun` plans three. Which they are was not traced, and no fix was tried.

**Test.** `test_an_index_with_one_huge_value`, in `tests/known_issues`.
