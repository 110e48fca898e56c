# Sound workers sat out for slow links, and for other workers' cut ones

**Found by** the project's own records, and an independent test of large fleets.

**How it showed.** On links of 1 or 2 MB/s, sound workers sat out as unreachable. With a quarter cut off from the rest, 3 to 25 sound workers of 64 or 80 were named too.

**Cause.** A link counted as broken after 2.5 s of silence, which a queue of rows also causes. The end with more reported links was blamed, and that is a sound worker
that waits for many cut ones.

**Fix.** The leader has both ends ping up to 64 other workers for 5 s. If one end reaches most and the other does not, the other sits out, and at once when it is
reported again. Any other link has to stay broken for 20 s, by when TCP has tried a new connection. [Split racks](split-racks-waited-like-congestion.md) were later spared that wait.

**What failed.** Counting any bytes as an answer. With a link cut one way, the check's own pings ended the report that had begun the check, and 3 of 500
`slow-links` seeds hung. Only a pong counts now.

**Tests.** `CrewTest.TheEndThatReachesFewOthersSitsOutWhoeverComplains` and `NobodySitsOutForLinksThatAreCongestedNowAndThen`.

**Cost.** A worker that is cut off from its peers, but not from the leader, first sits out after about 8 s, and the end of one broken link after 23 s. Both took 2.5 s.
With 8 of 32 real workers cut off from the rest, in two runs each on four busy cores:

| | Sound workers named | Seconds |
|---|---|---|
| Before | 8, 5 | 15.5, 8.7 |
| Now | 0, 0 | 26.0, 17.1 |
