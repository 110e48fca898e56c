# `--nprobe` passed over the nearest list

**Found by** an independent test of indexes.

**How it showed.** With tight clusters beside wide ones and `--nprobe 1`, 42 of 3,000 queries missed their own copy, which was in the list with the nearest centroid.

**Cause.** Lists were ranked with a quarter of their spread added, which suits a calibrated rule but is not what the option promises.

**Fix.** `--nprobe` ranks by the centroids alone.

**Test.** `test_nprobe_goes_by_the_distance_to_the_centroids_alone`.

**Cost.** No work is added. Such a join may give other rows than before, and on lists of unlike widths another recall, which it reports.
