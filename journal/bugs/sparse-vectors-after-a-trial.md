# Wrong neighbours for sparse vectors

**Found by** an independent test of answers, which held random joins to brute force.

**How it showed.** An exact join of 2,500 x 5,000 multi-hot vectors under cosine or dot, with default options, gave wrong
neighbours for about 2,395 queries, and exited 0. With 1,500 queries it was right.

**Cause.** From 2,000 queries on, a small shard tries a few searches, and packs its rows again in 16-bit codes if the 8-bit filter
leaves too many. The trial's searches had filled the cache of each slot's support, and the new packing put other rows in the slots.
Rows that overlapped a query were then taken to score 0. The cells' sorted orders and the counts that steer guessing outlived
the repacking too, though they could change no answer.

**Fix.** `Widen` is gone. After a failed trial the shard is destroyed and prepared anew, so no state can outlive it (`kernel/trial.cc`).

**Tests.** `test_sparse_rows_that_are_packed_again_after_a_trial` fails on the old program for all four seeds.
`tests/kernel/paths_test.cc` now holds each special path to brute force at its own size, and asserts that it was taken.

**Cost.** A shard of at most 32,768 rows whose trial fails has its cells cut twice.
CPU-seconds of three alternate runs on a busy machine: 5,000 x 32,000 clumped rows took 0.36 to 0.38 before and 0.38 to 0.42 after,
and the sparse join above 0.53 to 0.60 before and 0.55 to 0.57 after.
