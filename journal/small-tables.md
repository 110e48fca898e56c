# Streaming past a small table (overruled in part by [cheaper streams](cheaper-streams.md))

[cheaper-streams.md](cheaper-streams.md) overrules when a base streams, the figures, and the float32 on scratch.

## The problem

The larger table had to fit in memory or on scratch, however small the other was. With 1 GiB and no disk, 1,000 queries
against 10M x 256 were refused, and so were 10M queries against 1,000 rows. With a disk, the first took 30 passes and
wrote 10.5 GB. One read of the large table is all that either needs.

## Streamed queries

This is the usual layout of chunk stripes, but no reader keeps a query. A block is one range, and reads it itself. So
owners, holders, probing, waypoints and inherited parts are unchanged.

The check of the ids needs a hash from every range. Three places for those were weighed:

| Option | Why not, or why |
|---|---|
| A step that reads only the ids, first | It cannot know which rows `--invalid skip` leaves out, so it would refuse sound input |
| The block's own product | A lost worker's blocks would be scored and written again, and a revision could inherit none |
| The block stands in for the reading task, and shelves its product | Chosen. A lost hash costs only a read, and the balance of read and answered queries still has two sides |

A sample and excluded pairs are needed before any block. The reading step then runs too, and keeps only those.

## A streamed base

Each chunk becomes a `Stripe` that lives for one search, so every option works as it does elsewhere. What was weighed is
where the best rows so far live. None of the rejected designs was built.

| Option | Why not, or why |
|---|---|
| Rounds of chunks, with the floors as a finding after each | A barrier a round, and 15.5 x k candidates for 47,000 chunks in doubling rounds |
| A product for each task | No floors between tasks, and memory that grows with the base |
| The winners' rows as a stripe, for today's owners | Their vectors take k times the queries' memory |
| One list on each worker, which stands for all its tasks | Chosen. Merging is idempotent, so a chunk that is met twice does no harm |

The merge needs no knowledge of the routes. A reply names all tasks that its reader has done, and the next round asks for
a few tasks that no reply has named. The same list is the proof that each query has met all of the base.

A list in memory alone would never finish where workers live for less than the job takes, and a job that is run again
would start over. So in a job of over 4 s, or under churn, each task also stores the rows that beat its floors.

## Answers that outgrow their room

At first a reader whose answers passed their bound failed the job. Under `-k all` each reader keeps only its own share of
the matches, so the fleet decided: a job of the fault test with 553,000 matches fitted on several readers, and failed when one or
two were left. The first guess, that a revision had chosen to stream, was wrong. The job had asked for it.

| Option, of which only the last was built | Why not, or why |
|---|---|
| An amendment to a plan that keeps the base | A base mostly streams because no such plan fits |
| Several scans, each for some of the blocks | Reads the base once for each roomful of answers, and a block that is done again needs a scan that is over |
| A crowded block scans the base by itself | The same reading, on one worker and in one task |
| A file for each chunk and block | A million small files, all read for each set of queries |
| The reader's largest block goes to the store, sorted, as a **deposit** | Chosen. It is an external merge sort, and the base is read once |

A reply names the block's deposits. A reader also deposits a reply that the block has no room for. The merge takes as many
queries at once as fit, and fetches the carried columns for each slice of the result. A lost piece is found again in the chunks that its deposit names.

- Pieces that held whole queries took 51 s for one query with 200 MB of carried text, since each slice read them all. Cut by rank too, that
  test takes 7 s. Both are single runs on a busy machine.
- The first version wrote under the block's lock. That hung the simulator, whose tasks are fibers, and would have made all
  reads wait for one slow call. Pieces now wait in a queue that any read empties.

## When it is chosen

A job that fits in memory keeps its stripes, since the next job may use them. Against scratch, streaming loses the
pruning that whole lists give. These are core-seconds on 2M x 256 generated rows with 500 MiB, both runs at once on the
same cores, and with the disk in the page cache:

| Queries | Streamed | On scratch |
|---|---|---|
| 4,000 | 18.7 | 16.1 |
| 16,000 | 55.3 | 24.1 |

The first guess was to stream up to 16,384 queries. It is now 8,192. Generated clusters prune far better than real
embeddings, and a real disk is slower, so the true crossing is later than this one.

## Wide codes in small stripes

A stripe took 16-bit codes, at half the speed, if it was small for its k and dimensions. That rule assumed a search
without floors. Over n stripes or chunks, only (1 + ln n) / n of the needless scores are left, so both the rule and the
trial now count that share. Lowering only the expected k gained nothing in passes, since the trial still chose wide codes.

| Core-seconds at 3,072 dimensions | Before | After | With 6 GiB |
|---|---|---|---|
| 20k x 100k in 14 passes, with 400 MiB | 69.8 | 51.0 | 29.4 |
| 1,000 x 100k, streamed | 6.8 | 5.4 | |

## Measured

1,000 rows and 7.5M x 256, with 1 GiB, no disk and four cores of a busy machine. The floor is 0.3.0 on 20 pieces of the
large table in turn. There are two alternating runs of each.

| | Wall seconds | The floor's | Core-seconds | The floor's | Peak memory |
|---|---|---|---|---|---|
| Few queries, k=20 | 8.6, 6.3 | 16.3, 10.2 | 22.0, 22.5 | 28.3, 23.5 | 170 MiB |
| Many queries, k=1 | 13.3, 12.0 | 16.9, 14.6 | 38.8, 34.4 | 39.8, 37.9 | 390 MiB |

The aim was 0.6 of the floor. Few queries are at it, and many queries miss it: their time is the kernel's, which the
floor shares. The scan itself is 39% and 29% of the two profiles.

## What is left

1. With many queries and a tiny base, each query's own preparing, ranking and exact scores take more than its scan.
2. Under `--exclude`, or in a join that probes, streamed queries are read twice.
3. Without a cluster the records of the blocks take 4 kB each, so very many queries in very little memory can still be
   refused.
4. Scratch holds float16 tables as float32, so their self-join needs 4.6 times the table. Streaming the queries past chunk
   stripes on scratch was tried as a last resort, and removed: for 400k x 384 it took 814 MiB of scratch in place of 1,350,
   but needed 1 GiB of memory where the job had 600 MiB.
