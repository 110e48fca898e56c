# An index that stays on the workers' disks (overruled in part by [later nights](later-nights.md))

Runs are now dealt to workers, and not to stripes.

## The problem

The base is 93% of a night's input, and on real machines its reading is over half of the job, at the store's pace. An index has immutable files, so a worker can keep
them. That helps only if it is given the same runs again, after a refresh, a restart and a change of fleet.

## Who gets which run

Only the last of these was built. The figures of the others are arithmetic.

| Option | Verdict |
|---|---|
| A stable hash of run and worker, with a bound on load | With a quarter of the workers replaced, their 25% of the runs move, and the newcomers also win a quarter of the other 75%. That is 44% before the bound moves any, and 48% of the tables with the queries |
| Stripes that do not depend on the fleet, placed by the leader | With three stripes for each worker, any other number of workers leaves some with a third more |
| The leader remembers the last deal | It is wrong after a new `--state`, a restored disk or a new address |
| **Workers say which files they have, and the planner deals by that** | Kept. Only what must move does. A heartbeat has four more bytes for each cached file |

Each run goes to the cache with most of its bytes, and the others to the lightest stripe. Runs then move from the heaviest stripe to the lightest while those are over
1.25 runs apart. A fresh deal leaves up to one, so a night's changes move none. With under four runs for each stripe, each run is a stripe of its own.
A further copy of a stripe comes from its home, even before that is ready, since the two would otherwise each read half from the store.

Workers delete the files that have left an index when a join through it begins. That keeps heartbeats short, and deleted rows off the disks.

## What is kept

Pieces of 2 MiB of the files as they are, below the Parquet reader. Decoded rows would depend on a job's columns and deletion vectors. Each block of 16 KiB has a checksum
that is seeded with its URL, version, size and place, so nothing needs a sync, a rename or a catalogue.

One case is not caught by that: bytes that were damaged in the store get a sound checksum, and would fail every night after the store's repair. So a read that fails drops
what it touched, and tries the store once more.

## Counts

80k x 1M x 256, APPROX, with every node restarted before each line. One run each. The queries are 7.4% of the bytes.

| Fleet | From the store |
|---|---|
| 8 workers, the first night | 100% |
| The same again | 7.4% |
| Two of the caches deleted | 31% |
| 7 workers | 18% |
| 12 workers | 38% |
| The same again | 12% |

The last line should be 7.4%. [Later work](later-nights.md) found why, and deals runs to workers, not to stripes.
