# A stream's unseen log, a hint for both tables, and skipped rows in a key's size

**Found by** an independent test of listings and keys, as siblings of earlier fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failed batch was joined if a nested stream's log was a link out of reach | The listing skipped the link as hidden | That log is not hidden from the listing | `test_a_stream_whose_log_is_out_of_reach_is_no_plain_folder` |
| The hint `--vector-column` also switched the base's column | It was narrowed only if a column had been named | It always names the one table's option | `test_the_hint_for_an_unclear_vector_leaves_the_other_table_alone` |
| A key with 11,000 valid rows of 110,000 was approximated | Keys were counted without their vectors | Under `--invalid skip`, the sample has whole rows | `test_a_key_that_is_small_without_its_skipped_rows_is_answered_exactly` |

**Cost.** With `--approx --match-on --invalid skip`, planning reads the vectors of 64 stretches. One join of a compressed Arrow file took 21 s for 5.
That is no slip: a batch decompresses only whole, and each stretch needs its batch's vectors. On a busy machine, with 400,000 x 64 under zstd, in seconds:

| Rows in a batch | With the fix | At 2475b0b |
|---|---|---|
| 400,000 | 18.7, 20.2, 17.9 | 8.0, 7.0, 5.9 |
| 65,536 | 2.7, 3.0, 3.4 | 2.4, 1.8, 1.7 |
| 2,000 | 1.1, 1.1, 0.8 | 0.8, 0.8, 0.7 |

The counts of pairs and rows were equal. Stretches could share a batch if the reader kept it, which was not built.

**Remainders.** The share of skipped rows is only sampled, since an exact count would have the leader read the whole base.
[S3 keys for one Delta partition](delta-partition-under-limited-keys.md) get the same denial for the table's log as keys for a plain folder, which must work.
