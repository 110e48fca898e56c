# Streaming past a small table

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

## When it is chosen

A job that fits in memory keeps its stripes, since the next job may use them. Against scratch, streaming loses the
pruning that whole lists give, so it wins only while the small table is very small.
