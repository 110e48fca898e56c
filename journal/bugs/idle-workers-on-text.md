# Workers idled for half of a text join, and an elevator could starve a stripe

**Found by** timing 24 local workers against 0.3.0, and by a review of the order of work.

| How it showed | Cause | Fix |
|---|---|---|
| 24 workers on one machine took 1.2 to 1.5 times as long as with 0.3.0, and used half of their cores | An inbox skipped the page cache, and read each tile on its own. The reads queued behind the disk's write-back | It uses the cache where the machine has room, and reads each segment once |
| New blocks at a hot stripe could hold an elevator, and a copy made a stripe wait longer | Six ranks chose the next stop, and a line aged only when the elevator moved | Stripes take turns |

**Tests.** `tests/cluster/worker/elevator_test.cc` has the turns. The first row is a matter of speed, so only [timings](../order-of-work.md) show it.

**Cost.** Homes no longer call an elevator away from its sweep. A holder that is ahead of the others makes about a third more stops.
