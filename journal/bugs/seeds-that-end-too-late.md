# Simulator seeds that ended too late

**Found by** searches of 100,000 simulator seeds, at 88da9d8 and at 2475b0b.

**How it showed.** "A healthy core does not finish". None of these hangs. The limits stay as they are.
Other seeds were the fault of a slow worker, which [got every single task](slow-worker-got-every-single-task.md), [kept its stripes](slow-holder-kept-its-stripes.md) or [passed for usual](rare-seeds.md).

## Seven seeds drew more work than fits in the limits

These are the simulator's fault. It speeds up a seed whose tuning forces very much work, and its estimate left out four things.

| Seeds of 2475b0b | What the trace shows | What was left out | They now end at |
|---|---|---|---|
| 34262, 62120, 99570 | A worker computes most of the time, and a later job takes three times as long as its like | A tile's time followed its predicted cost over a mean that spanned jobs. A later job's predictions are thousands of times larger, so its tiles took up to eightfold | 299, 158 and 245 s |
| 6378 | The same, with 15 to 18 stripes | The stripes that the planner picks for a forced number of copies | 168 s |
| 18368, 75877 | The busiest link sends for 142 and 127 s, at 3 MB/s. One job loads 1,407 pieces | Forced copies and passes on slow links, where each piece's framing counts a thousandfold | 86 and 157 s |
| 16011 | The store is busy throughout with 150 wide rows | Each chunk has one row, and reads its whole row group | 39 s |

**Fix.** `tests/sim/forced_work.cc` counts all four, from the seed's draws alone. Long tiles stay wherever they fit: only the mean within one plan is capped.
The last column is of 2475b0b with this change, and the two to `Crew` in [rare seeds](rare-seeds.md).

**Seed 16011** was the product's fault after all. It was [fixed there](small-base-was-read-for-each-row.md), and the store is no longer sped up.

**Tests.** `OnlyWorkThatNoSchedulerCouldDoInTimeIsSpedUp` and `ALaterJobsLargerPredictionsDoNotPassTheCapOnTiles`.

## Seed 29256, which ends at 507 s (open)

The maker of a finding sends it whole to the three other roots of the relay tree, and to its own four children. With payloads counted a thousandfold, that is over 550 MB on a link of about 4 MB/s,
or 150 s, and it happens twice in the first job. The seed's two slow workers have no part in that wait.

Another maker would not help: it would send four copies, and the first root four more after it. A fix would pass a finding from root to root, in pieces. The simulator would not show
that gain, since it counts a piece a thousandfold too, and this finding is one piece. It was not built: it changes how every job starts, for speed alone.
`late_seeds_test.cc` expects the seed to fail.

## Seed 14831 of 909c7c81

See [A small job stayed on one very slow worker](slow-worker-in-a-crew-of-one.md).
