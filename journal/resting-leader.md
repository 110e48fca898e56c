# How often the leader writes its record

**Problem.** The leader rewrote `leader.json` twice a second. In a versioned bucket that is a million versions in six days, and on Amazon most of an idle cluster's bill.

**First try.** While all is well the leader rests: it writes every 5 s, or when the record would change, and says so in the record. It still reads it twice a second. Standbys go by its answers to their pings.
One that has missed those for a second clears the mark. A living leader sees that, and writes at the old pace for 30 s. So it is still the store that tells a dead leader from a broken link.
The leader also stays awake while its reads are too slow to answer in time, and after any failed call under `--state`.

In the simulator, with 20 deaths for each row, as mean and slowest:

| | Always writing | Resting |
|---|---|---|
| Writes in 300 s, at 30 ms a call | 484 | 56 |
| Takeover after a kill, at 5 ms | 3.1, 3.4 s | 2.8, 3.2 s |
| After a loss of power, at 5 ms | 3.2, 3.5 s | 3.2, 3.5 s |
| After a kill, at 30 ms | 3.7, 4.2 s | 3.2, 4.0 s |
| After a loss of power, at 30 ms | 3.8, 4.2 s | 3.4, 4.0 s |

| Not built | Why |
|---|---|
| A longer lease | Every takeover is slower by as much |
| Pings alone | Two coordinators that cannot reach each other would pass the lead to and fro |
| The leader wakes when it misses a standby | It cannot miss one that has never reached it |

**Cost.** An idle leader that can read its folder but no longer write it finds out up to 5 s later, and may refuse a job meanwhile. One that answers pings but never renews is replaced after 25 to 30 s, not 30.

**What it showed.** `ABusyStoreDelaysAJobAndKeepsTheLeader` then failed, as it did for 8 of 24 seeds. An admission makes dozens of calls and starts over if one fails, so at 5% of faults it seldom ended.
A coordinator now repeats a failed read of a mount once, and all of 48 seeds pass.

**Not kept.** With it, killing the leader in `LossesCostLittleMoreThanTheirShare` costs 21 s against a bound of 10, probably by chance: any other order of calls draws another placement, which alone moves a run by a tenth. `ASlowStoreAndAGracefulStopCauseNoMoreScoring`
fails too, as four stripes get another copy. "Let the leader rest while its standbys hear it" has the code, and "Let the leader write at its old pace again" removes it.

**Kept.** The leader rests only after a minute without a job, and standbys need not know. Their rule was always to take over once both its answers and its record have stopped. So a dead idle leader is replaced as quickly,
with no write to wake it, and while there is a job the protocol is the old one. An idle leader writes 50 to 61 times in 300 s.

A broken link may now depose an idle leader, which costs nothing. One that was deposed at rest does not rest again unless it hears its predecessor, so the lead changes twice at most.
It still finds out up to 5 s later that it may no longer write. A cluster that always has a job, even a queued one, saves nothing.
