# Rows far from the rest were put in the wrong lists

**Found by** an independent test of [the fix to `--nprobe`](nprobe-passed-over-the-nearest-list.md).

**How it showed.** One row in a hundred was 1,000 times longer. Under `--nprobe 4`, 72 to 83 of those 400 missed their own
copy, against 0 to 6 before that fix. One far centroid also made `--nprobe` ten times slower.

**Cause.** A centroid beyond the lattice's frame is halved to fit, and it then counted as lying there. That fix ranked all
lists in float64 in such a case, but rows still chose their lists by the halved centroids.

**Fix.** A panel's costs undo each centre's halvings, for assignment, spilling and probing alike. With that alone, 8,056 of
8,059 rows beside many near-copies fell into one list: training left a node's centre at the frame's edge, and the first leaf
that moved out took all its rows. So a cluster of outliers now gets their true mean. `--nprobe` measures in float64 only the
lists that rounding leaves in doubt. Now 0 to 7 of the 400 miss. Under dot, a calibrated rule still ranks halved centroids,
since the longest would leave no bits for the others.

**Test.** `test_nprobe_finds_the_copies_of_rows_far_longer_than_the_rest`, `test_rows_beside_many_near_copies_are_in_their_nearest_lists`,
`FindsTheNearestCentreFarOutsideTheFrameAndAlikeOnEveryTarget` and `AFixedNumberOfListsAreTheNearestWhateverTheLengthsOfTheRows`.

**Cost.** Seconds for 100,000 x 200,000 x 128, on four cores of a busy machine:

| | fbaab8e | Now |
|---|---|---|
| `--nprobe 2` | 1.23, 1.49, 1.16 | 1.47, 1.40, 1.05 |
| The same, with 20 long rows (10 s with the first fix) | 0.84, 0.90, 0.92 | 0.93, 0.84, 1.01 |
| APPROX, log-normal lengths | 2.13, 1.67, 1.75 | 1.99, 2.07, 1.87 |
| EXACT, log-normal lengths | 2.92, 3.04, 3.15 | 2.99, 2.99, 3.51 |

Under dot, with 2% of the rows 100 times longer or more, APPROX ran exactly in 5 of 6 trials, where it had in 1. The others had
scored about half of all pairs. An earlier index keeps its lists. Through one, the long rows had a recall of 0.955 or more.

**Left.** The lattice cannot tell apart centroids that lie 10,000 times nearer to each other than to most of their node's. Their
rows may then be in a list beside their own. On such data `--nprobe 2` missed the copies of 0 to 411 of 1,000 near-copies, and of up to 906 at fbaab8e.
