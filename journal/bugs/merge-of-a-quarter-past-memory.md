# The merge of a quarter's answers took many times `--memory`

**Found by** an independent test of the data path.

**How it showed.** With no fault, the worker that merged the sample's answers took 691 MiB of 200 at k = 128, and 1,597 MiB at k = 50 if each base row
came ten times. The quarter is the default from 64 GiB.

**Cause.** Each chunk left a product with the rows that beat its worker's floors, and a merge gathered those of eight workers' share at once. That grew
with k, the chunks and the fleet, and no plan counted it. The merge then cut the rows into stretches wherever a score did not fall, so each tied row
became a record batch of its own.

**Fix.** A reader keeps only each query's best k, which stand for all its products, as for a streamed base. It searches and merges them in sets of 4 MiB.
A merge has 2 MiB of queries and answers, and takes in each reader's as they come. So neither grows with the chunks, the ties or the fleet. The plan counts
the readers' answers and their two copies of the sample.

**Test.** `tests/e2e/memory/test_memory_of_the_quarter.py`. On four workers, the peak fell from 323 to 135 MiB of 200 at k = 128, and from 1,553 to 101 of
160 with ties.

**Cost.** The plan asks for twice the sample and its answers more: about 20 MB at 256 dimensions and k = 20. At 1,536 dimensions and a recall of 0.99, the
least `--memory` rose from 320 to 416 MiB. That job had passed 324, and now takes 380. A reader ships k rows a query, where it shipped about three times that.

**Left.** The plan counts ids at their mean length. One very long id that most sampled queries find is not bounded here.
