# Inboxes: the queries travel while the base is read (overruled in part by [the work on text](text-at-full-size.md))

The floors of parked tiles are now raised while they wait.

Figures are from five cores of a Zen 5 virtual machine that others used too, over loopback. Runs of one program differed by up to a sixth in CPU time. *Old* is `5f79d8c`.
No figure here is from a fleet, and no change here alters a row.

## The problem

[The full job](full-run.md) scored for 295 s, of which our own code took 135. Each of 5.8M tiles cost an offer, a claim, a parcel and a result, and a query was shipped for each stripe that it met.
All of that came after the last read, though workers had been half idle for three minutes before it. [The elevator](sweeps.md) made it worse, since a parcel no longer served several stripes.

For one worker, 200,000 queries that meet about six holders are 1.2 GB out and as much in: 29 s at 12 ns a byte. What has to follow the last read is 16 bytes of floors for each of those, and the answers: about 4 s. Both are **estimates**.

## The design

- **A block begins with the rule** (`cluster/worker/owner`), under the early deal. It merges nothing before the final one. If that sends some list elsewhere, it routes again, and keeps the parked tiles whose names still occur.
- **Home and away are one round.** A query is at home where its own key lies, so a block has one or two homes. It was the stripe of the nearest list before, which differs for some queries. Each of those strays would hold up the block's floors until another holder's sweep reached it.
- **The owner parks each tile at one copy** (`parking`). Each block has its own order of the holders, which spreads the tiles evenly and gives one holder as many of a block's as it can take. A copy whose tiles have lately waited twice as long as another's gets none.
- **A parcel goes in pieces of 1 MiB,** each a question that is confirmed. A worker has eight on their way, and two to one holder. So a holder that 600 owners write to has no large frames half received, and `Calls` finds what is lost.
- **The inbox** keeps a parcel as it came if the plan is in memory. On scratch it writes segments of up to 16 MiB past the page cache, with each tile's queries together. That takes about 1.5 times the bytes, but a stop reads two stretches a tile and no others.
- **The elevator** has a line for each stripe and standing: homes, lone stripes, shared ones, other copies' tiles, and last those without floors. A line is joined into searches of half a span. The worker's own tiles are parked too, with no copy.
- **Further rounds are parked like the first,** with their floors. A small line that needs a stop waits until nothing else is left, so blocks that end at different times share a stop.
- **Parking is a hint.** What is declined or lost goes on by offers. A block that hears nothing reminds its holders, ever more seldom, and a holder claims what it lacks. The tiles of a lost holder are parked again at the stripe's next one, while that loads.
- **Each probe is counted** (`join/meetings`). The holder sums a hash of the query, the list and the stripe over what it searched. The owner takes the same sum from the router's lists and the deal, and writes nothing unless they agree.
- **A block that has been open for 30 s saves waypoints** at 2 MB for each core-second. That is one or two for a block of the full job, or 2 to 3 s of a worker (estimated).

## Measured

Image patches, 350k x 2M on ten workers with 40 stripes on scratch. Each option is turned off by itself, in turn:

| Core-seconds | Three runs | Shipped, GB | Rows returned |
|---|---|---|---|
| As built | 59.4, 60.8, 59.0 | 3.6 | 11.3M |
| Nothing parked: offers and claims | 64.1, 64.8, 58.6 | 3.7 | 11.0M |
| No joined searches | 57.4, 56.4, 58.6 | 3.6 | 11.2M |
| No floors for parked tiles | 61.0, 59.7, 51.8 | 3.7 | 16.1M |

**On loopback none of that is beyond the noise.** These tiles have over 100 queries each, and a local base is read before the rule is known, so nothing hides. The gain that was designed for needs a slow store and dear packets. Home floors alone return only 2% more rows than the latest ones.

| 700k x 1.5M x 128 on five workers, seconds, one run each | Old | New |
|---|---|---|
| Undisturbed | 7.7 | 6.5 |
| One is killed at 70% | 9.3 | 7.8 |
| One is stopped gently | 9.9 | 6.4 |
| One is paused for 4 s | 10.6 | 9.2 |
| One is killed and replaced every 2.5 s | 17.1 | 12.0 |

*New* there has the sweeps and the deal from samples too.

| Hard shapes, on five cores | Result | Target |
|---|---|---|
| A third of the base is one vector: APPROX; EXACT | 1.9; 1.4 times one process | 2 |
| One of five workers has a third of its time | 1.6 times its floor in passes, and 1.8 to 2.5 with an elevator | 1.3 |
| One worker has three of five cores, EXACT | 1.4 times equal workers. The plan uses that one alone | 1.3 |
| 200k x 2.5M x 64 on 128 workers | 66 core-seconds, where old takes 77 | 38 |

The first was 3.2, and the cause was in the kernel. Each stripe with a part of the copies sorted 144 ties for every query, again and again. A run of equal rows is now merged once it has given k, which took the scoring from 3.0 to 0.7 s.

## What failed, or was not built

| Option | Verdict |
|---|---|
| Offer every tile of a shared stripe to a second copy after 0.5 s | Among 128 workers a third of all tiles were scored twice: 76 core-seconds. Only tiles of 64 queries or more are offered now: 66 |
| Offer a waiting tile to all other copies, and not to one | A tenth of the full job on 60 **simulated** workers scored for 155 and 151 s, against 161 and 150, with a quarter more offers and withdrawals |
| Keep a parcel's queries once on scratch, and pick each tile's rows | Built first. Each gap is a request, and one costs 0.1 ms of a virtual machine's core |
| Stop for a line whose neighbours are a 32nd, a quarter or all of the stripe's rows | 47.7, 51.9 and 54.6 core-seconds where few codes fit, one run each. The 32nd also suits disks whose requests are dear |
| Judge a slow holder's work to come by its busy share, and not by its queue | Where blocks come in waves, the queue said 5 s when 20 were left, so no stripe was copied. With this one was, and 1.8 times the floor became 1.5 to 1.7. It took 70 lines, and longer jobs pass the bar anyway. See the commits "Judge the work to come by how busy each holder has been" and "...by the queues again" |
| Let holders claim parked tiles, to get the latest floors | Not built. It takes three more messages a tile, for those 2% of the rows |
| Let holders keep their answers for a new owner | Not built. Every job would keep 170 MB a worker, and waypoints were there already |

## What is left

1. **Time the full job with and without parking.** `inbox_bytes` of 0 turns it off.
2. A slow worker in a job of 20 s. The leader waits 3 s, wants a gain of 3 s, and copies one stripe at a time. Where codes do not fit, the slow one also spends a third of its time on stops.
3. Tiny tiles. On 128 workers there are 30,000 of 25 queries, at about 1 ms each in messages, Arrow and allocation. On 48 workers the job takes 43 core-seconds, and is predicted to be a tenth slower. The planner puts no price on idle cores.
4. A waiting block keeps its queries in memory: 1 of its 3 KB a query. On scratch they would leave room for more codes.
5. A joined search could read its tiles' stretches in one request for each segment.
