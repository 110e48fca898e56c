# Carried columns are sent again on a saturated network

**Found by** an independent test of [the fix for stripes](rows-sent-again-under-congestion.md).

**How it shows.** 48 workers shared 50 Mbit/s, and each base row carried 1,000 bytes. The job shipped 4.0 GB in 375 s, and 45 workers sat
out. At 100 Mbit/s it shipped 0.75 GB in 62 s. The rows were right.

**Likely cause.** An owner asks all stripes for their columns at once. Starved connections reach TCP's limit of 15 s, 2,300 times in one run,
and lose what they have queued. Whole answers are then sent again.

**Still open.** No fix has been tried. It has no test, since it takes minutes on a real network.
