# Blocks that pass their bounds

## The problem

A plan goes by the mean id and the mean number of excluded pairs. Near queries share a block, so one block may have all the long ids or all the heavy users, and it then failed the job midway.
[An elevator](sweeps.md) has more blocks open, and less room for each. So nine jobs that 0.3.0 commits failed on it, and the planner kept most joins with string ids, `--distinct-on` or `--exclude` off it.

## The options

| Option | Verdict |
|---|---|
| Keep such joins off the elevator (`88523f38`) | Removed. It kept two paths, and the other failed too |
| Only a revision with smaller blocks | It serves every step, but inherits nothing. One block at the end of a long job would double its time, and all other blocks would shrink too |
| Only sets, as for [many matches](every-match.md) | A block in passes hands all its answers on in one file. Files for each set would reach into receipts, inheritance and narrowing |
| **One error for all three causes. Sets in one pass, and otherwise the revision** | Chosen. The revision is an amendment like the sample's, so it took about 30 lines |

- A holder that finds too many bytes of ids answers the tile with that error, and stays in the crew. Joined tiles are declined, and come again singly.
- Each set gathers its own excluded pairs, by the range of its keys. So the queries are sorted before the first cut.
- A holder joins parked tiles only up to half of one block's room for pairs, since heavy users' blocks all go to the same stripes.
- One query that passes a block's bound may have all the free memory. A worker has one such at a time.
- The sample's blocks are cut too. Their sets' answers are stored together at the end: a file that grew set by set could be read half done.

The seeded search found one fault. In passes, blocks of one row on average still have a few, and could neither shrink nor be cut. They now count as one query.

## Measured

Twenty-one seeded approximate joins of 30,000 to 150,000 x 500,000 or 900,000 x 64, with 200 to 400 MiB. One to three topics in 200 have ids or group keys of 300 to 4,000 bytes, or up to 2,000 near queries exclude up to 450,000 rows each.
Each ran once, on a busy machine.

| Jobs | Commit on 0.3.0 | Commit now | Seconds where both commit: 0.3.0; now |
|---|---|---|---|
| 12 on four workers, all with an elevator | 5 | 12 | 10.0; 10.7 |
| 9 in one process, 7 of them in passes | 2 | 8 | 8.4; 8.3 |

All kept within their memory, and gave the digest of a run with 3 GiB. The one that fails has its long ids in adjacent rows, and does so while it reads.
The slowest took 12 s, three times as long as its like, and ended with blocks of 27 queries.

## What is left

1. In passes, one query that is heavy by itself shrinks all blocks, and each quartering begins the job again. A large job then has too many tasks, and fails.
2. A block's sets run one after another, and a lost owner does them all again.
3. The pairs of one partition, and the long values of one read, still fail the job if they pass their bounds.

## The room shrank with the block

A block's room for matches is its rows times the planned matches of a query, and a plan in passes has no spare memory. So an amendment that only quartered the rows quartered the room too.
It now also plans for 16 times the matches. With 90 matches a query on four workers of 128 MiB, a job that stood at 63% after 200 s takes 6. With a hundred queries of 2,000 matches each, one went from 26 s to 6,
and a larger one still fails, since the records of its tiny blocks do not fit. Each figure is one run on a busy machine. Only sets within passes would end that.

## The records of tiny blocks

5,000 queries, of which a few exclude very many ids of 1 to 3 kB, took 187 MiB under `--memory 128M`. The guess was that many blocks' pairs were held at once, and it was wrong.
The peak was 97 MiB once the blocks had shrunk to 8 queries, and then grew with the finished tasks. 625 blocks in three sweeps of 38 passes leave about 70,000 receipts with the leader, which shares the process.
It copies them for the commit. `RecordBytes` counts 256 bytes for a block's pass, and nothing for the first 1,024 blocks.

| Option | Outcome, from one run each on a busy machine |
|---|---|
| Keep the receipts of middle passes serialized, and out of the commit | Built ("Keep the receipts of a block's middle passes packed"), and removed in the next commit. That job took 159 MiB, probably for the parts that each pass writes. One of 90,000 tasks with no carried column went from 169 to 126 |
| Count the records truly | Not built. An amendment caps the blocks' rows, so this job would fail where it now commits |

Sets within passes would end this too.
