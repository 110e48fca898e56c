# `--nprobe` passed over the nearest list

**Found by** an independent test of indexes.

**How it showed.** With tight clusters beside wide ones and `--nprobe 1`, 42 of 3,000 queries missed their own copy, which was in the list with the nearest centroid.

**Cause.** Lists were ranked with a quarter of their spread added, which suits a calibrated rule but is not what the option promises.

**Fix.** `--nprobe` ranks by the centroids alone.

**Test.** `test_nprobe_goes_by_the_distance_to_the_centroids_alone`.

**Cost.** No work is added. Such a join may give other rows than before, and on lists of unlike widths another recall, which it reports.

An independent test of that fix found a second cause. Lists are ranked on a lattice of 16-bit integers, whose frame follows the
bulk of the centroids. Where most rows were near-copies, the other centroids were halved to fit, and up to 827 of 1,086 queries
missed their nearest list. Where few were, their centroids rounded to one point. So `--nprobe` now ranks in float64,
among the lists that the lattice [cannot rule out](far-rows-in-the-wrong-lists.md). The test is `test_nprobe_finds_the_nearest_list_beside_and_among_near_copies`.
