# Long text in similar rows passed `--memory`

**Found by** an independent test of the answers and of the bound on memory. The same mistake for queries was found while fixing it.

**How it showed.** One topic in twenty had 40 kB of carried text. The job took 476 MiB under `--memory 200M`, and said nothing.

**Cause.** Lists were dealt to stripes and blocks by their rows, and the plan gives each the bytes of average rows. So one stripe
got all the long rows.

**Fix.** Readers count each list's bytes too. If the deal by rows leaves a part too large, the lists are put in two piles, heavier
and lighter than the mean, and each part takes from both until its rows and its bytes are the mean. A deal by bytes alone would
give the other stripes more rows than their codes have room for. A pass is then no longer one range of lists, so a block's home passes
are taken from all of its runs, and bundles go by blocks and not by runs.

**Test.** `test_similar_rows_have_long_text` and `test_a_deal_by_bytes_changes_no_row` in `tests/e2e/memory/test_uneven_rows.py`, and
`EvensOutBytesAndRowsWhereSomeListsHaveLongRows` in `tests/exchange/deal_test.cc`.

**Cost.** APPROX of 20,000 x 2M x 64 with text ids under `--memory 250M` took 5.83, 5.60 and 5.69 s against 5.67, 5.27 and 5.87 s
before, with equal digests, on three cores of a busy machine.
Where such a deal is made, a query may visit more stripes, and a block sits out fewer passes.

**Left.** An index had [the same bug](memory-of-index-builds.md). A list is split by a hash, so a few huge values may still meet by chance.
