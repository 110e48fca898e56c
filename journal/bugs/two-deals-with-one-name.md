# Two deals of the base had one name

**Found by** a review of the design, and shown by independent tests of changing fleets.

**How it showed.** After the fleet changed, EXACT lacked up to 22% of its pairs and APPROX 44%, with exit code 0. Other jobs failed.

**Cause.** The early deal followed `chunk_rows`, which the names of stripes and waypoints left out. Kept work was not checked.

**Fix.** The deal follows the chunks themselves, names cover all fields but listed exceptions, and [content is checked](../saved-work.md).

**Test.** `tests/e2e/failures/test_series_of_jobs.py`, `LoadingTest.KeptStripes*`, `MeetingsTest` and `SavedWork`.

**Cost.** See [the figures](../saved-work.md#cost). Tile results, waypoints and working files have new fields.
