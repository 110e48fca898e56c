# A stream's unseen log, a hint for both tables, and skipped rows in a key's size

**Found by** an independent test of listings and keys, as siblings of earlier fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failed batch was joined if a nested stream's log was a link out of reach | The listing skipped the link as hidden | That log is not hidden from the listing | `test_a_stream_whose_log_is_out_of_reach_is_no_plain_folder` |
| The hint `--vector-column` also switched the base's column | It was narrowed only if a column had been named | It always names the one table's option | `test_the_hint_for_an_unclear_vector_leaves_the_other_table_alone` |
| A key with 11,000 valid rows of 110,000 was approximated | Keys were counted without their vectors | Under `--invalid skip`, the sample has whole rows | `test_a_key_that_is_small_without_its_skipped_rows_is_answered_exactly` |

**Cost.** With `--approx --match-on --invalid skip`, planning reads the vectors of 64 stretches. One join of a compressed Arrow file took 21 s for 5.

**Remainders.** The share of skipped rows is only sampled, since an exact count would have the leader read the whole base.
S3 keys that are limited to one Delta partition get the same denial for the table's log as keys that are limited to a plain folder, which must work.
