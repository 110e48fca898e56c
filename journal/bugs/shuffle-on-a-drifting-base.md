# A small batch shuffled up to 43 x k candidates a query

**Found by** an independent test of the bound on the shuffle.

**How it showed.** The base drifts with time, the queries are like its newest rows, and each stripe is a few chunks. The rows were right.

**Cause.** Stripes that were still loading were visited last. Those had one chunk more, and so all the newest rows, and by then the owner opened dozens of visits at once.
Besides, a random order keeps the bound only on average, and one block has no average.

**Fix.** Stripes of chunks are loaded in the order of their numbers' reversed bits (`cluster/worker/spread_order.h`). An exact join of eight blocks or fewer, whose queries have at most 2^18 values, also visits them in that order,
from a random one on, and widens more slowly. If all its blocks run at once, any such join keeps its order while stripes load. Other jobs visit as before.

| 300 queries, 180 stripes, one process; each line adds to the last | Mean | Most | Runs over 12 x k |
|---|---|---|---|
| Before | 23.8 | 43.3 | 18 of 20 |
| The spread order | 15.4 | 26.3 | 14 of 20 |
| Kept while stripes load | 10.1 | 13.7 | 2 of 16 |
| Slower widening | 8.3 | 9.6 | 0 of 30 |

On 24 workers, 2 of 40 runs then still passed the bound, at up to 12.8, while visits were grouped by holder. Without that, none of 60 did, and the most was 11.0.

**Test.** `test_with_a_small_batch_and_a_base_in_time_order`.

**Cost.** Such a small job takes about twice the round trips, and sends its queries once for each stripe instead of each holder.

## With more queries, in few blocks (open)

The same rule made 600 queries of 512 dims ship 29 MB to 60 stripes, where `test_a_block_goes_to_a_holder_once_for_several_of_its_stripes` allows 24.6. That is far more than the candidates it saves.
So such a batch keeps its random order, in which the bound holds on average but not in every run.

## With `--distinct-on` and about k groups (open)

Only a k-th group gives a floor, so every stripe returns its best row of every group. To drop those, a holder would need each group's best score for each query. That is k values for each
visit, so it would only move the same traffic to the other direction, where the report does not count it. It was not built.
