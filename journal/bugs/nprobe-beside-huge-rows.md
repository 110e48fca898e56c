# `--nprobe` passed over the nearest list beside rows of huge magnitude

**Found by** an independent test of [the fix for far rows](far-rows-in-the-wrong-lists.md).

**How it showed.** Some float64 rows lay over 1e60 times further out than the rest. Up to 254 of 5,000 queries missed their copy in their nearest list.

**Cause.** A centroid is stretched by at most 200 doublings. Beyond that its cost is no bound on its distance, yet the search stopped by it.

**Fix.** With such a centroid, every list is measured in float64.

**Test.** `test_nprobe_finds_the_nearest_list_beside_rows_of_huge_magnitude`.

**Cost.** One more comparison for each list that is measured. With such rows, each query is compared with every centroid in float64.
