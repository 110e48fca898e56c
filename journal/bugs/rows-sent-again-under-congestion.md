# A saturated network got rows many times

**Found by** an independent test of 252 workers on one shaped link.

**How it showed.** 48 workers that shared 100 Mbit/s shipped 3.7 to 5.3 GB, against 0.43 GB on a fast link. The rows were right.

**Cause.** `Calls::Tick` gave a question up after about 3 s of silence, which TCP's back-off gives under congestion. `Inflow` then asked the same keeper again every 0.6 s, each time under a new
number. TCP delivered them all, and the keeper answered each. `Owner::FetchColumns` did the same, and `Relay` dropped its question whenever a parent fell silent or was heard again.
`Health` also added up the ages of a worker's stalled links, so sound workers sat out, and their rows were sent anew.

**Fix.** A question stays open through any silence while nobody else could answer it. Reminders already make up for a lost one, and the leader ends a link that stays broken.
`Relay` keeps one question open for each ancestor, and takes the first answer. While over a third of the workers get late answers, only a worker's oldest broken link counts.

**Tests.** `LoadingTest.ALinkThatStallsCarriesEachChunkOnce`, `RelayTest.ALinkThatStallsAgainAndAgainCarriesEachPieceOnce` and `CrewTest.UnderCongestionOnlyALinkThatStaysBrokenCounts`.

| 48 real workers, one run each on a busy machine | Link | Seconds | Shipped | Sat out |
|---|---|---|---|---|
| Before | 100 Mbit/s | 185 | 5.34 GB | 40 |
| Questions stay open | 100 Mbit/s | 39 | 0.44 GB | 3 |
| The same | 50 Mbit/s | 115 | 0.71 GB | 39 |
| And only the oldest link counts | 50 Mbit/s | 103 | 0.61 GB | 18 |

**Cost.** On a congested network, a worker that really is cut off sits out only after 20 s.

**What remains.** A link that stalls for 20 s cannot be told from a cut one, so one of its ends sits out. A large finding still
[leaves its maker seven times](seeds-that-end-too-late.md).
