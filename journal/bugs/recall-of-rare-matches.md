# APPROX missed rare matches, and reported a high recall (overruled in part by [a sample that grows](../approx-rare-matches.md))

**Found by** an independent test of indexes.

**How it showed.** With a threshold that 1% of the queries met, the job found 1 to 24% of the matches under dot, and 78 to 92% under
l2 and cosine. It reported 0.93 or more. A later test saw 0.975 reported as 1, at `--recall 0.99`, where invalid rows had left 60 queries in the sample.

**Cause.** Where matches were rare, the calibration and the measurement both lowered the threshold until enough sampled queries had
a "match". Those stand-ins were ordinary, easy queries, and outnumbered the true ones by up to 50 to 1. Both also counted the extra
neighbour that a threshold's job seeks only to tell a cut-off.

**Fix.** There are no stand-ins, and only the k rows asked for count. The join is exact if too few calibrating queries have a match to vouch for
the recall: n queries can all be lucky with a chance of (recall - 0.005)^n, which must be as small as that of three standard errors.
It is exact too if the held-out queries clearly fall short. Under `--nprobe`, a recall that nothing measured is null.

**Tests.** `test_the_recall_under_a_threshold_is_that_of_the_matches`, `test_nprobe_claims_no_recall_where_the_sample_has_no_match`,
`test_a_sample_that_invalid_rows_have_thinned_vouches_for_nothing` and
`Calibration.MeasuresOnlyTheRowsThatTheJobAsksFor`.

**Cost.** Such a job takes the time of an exact join with its threshold, after a training and a sample that were in vain. So does one with
`--lists` and under 160 queries, at 0.95. Above a recall of 0.995 the smallest sample grows, to at most 1,980 queries.
CPU-seconds of three alternate runs on a busy machine: 10,000 x 100,000 with 1% of matches took 0.34 to 0.39 before and 0.57 to 0.63 after.
80,000 x 1,000,000 with a threshold that nothing meets took 1.9 to 2.7 before and 12.7 to 13.5 after.
