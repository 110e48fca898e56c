# A clock's rate can swap two jobs across a takeover

**Found by** the simulator: seed 96888 of 100,000, at `66034ad`.

**How it shows.** The second job came 0.12 s after the first, and waited 13 s to be accepted, by another leader. Its age came out 0.15 s too
large, so it counted as the earlier one and was superseded.

**What was tried.** One leader orders the jobs that it has acknowledged by its own clock, which mended five such seeds. The next leader knows neither when
that was nor how fast the other clocks ran. A job that reaches no leader and no store has only a clock to tell its age. Ordering jobs by their acceptance,
as `fbaab8e` did, lets an earlier job replace a later one after any plain takeover, which is worse.

**No fix covers every case.** Take two runs in which job A is accepted and job B's requests reach nobody for 13 s. In one, B is submitted 0.1 s after A, and
its client's clock runs 2% fast. In the other, it is submitted 0.16 s before A, and that clock is right. Every message and every stored byte is the same in both,
so B gets the same place. Either it is superseded in the first run, or it replaces a later job's result in the second. The first is the lesser harm, since its client is told.

This seed is narrower, as the old leader did hear B. These ways to use that were weighed, and none was built.

| Way | Why not |
|---|---|
| Take the age from the client's latest request | It trades the leader's rate for the client's. Only the simulator makes that the better one |
| The leader tells the client, in the answer to its ping, which jobs it had accepted | Pings would have to name the output. It fails if the leader is lost in that 0.1 s, which is when takeovers begin |
| The leader tells the standbys, and they note when each submit first reached them | Two more things for each standby to keep, and no help after a restart |

**Test.** `late_seeds_test.cc` expects the seed to fail.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
