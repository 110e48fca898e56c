# The index: stored by runs of lists (overruled in part by [the true refresh](index-refresh.md))

The matching of rows and the marks of removed ones have been replaced.

Times are from a shared 32-core machine with a load of 40 to 60, so they vary by up to a factor of two. Bytes do not.

## The problem

Release 0.1.0 sorted each segment of the base by itself ([why](approx-lists.md#an-index-with-no-shuffle)), so every list
lay in every segment. On 100 machines a join with such an index still shipped 162 GB. A refresh kept only segments whose
files were untouched, and a `MERGE` touches nearly every file: one that changed 1% of the rows made it write everything.

## Building

The build uses the joins' exchange: chunks are read while one task trains, the lists are cut into runs by their exact
counts, and a task for each run gathers and writes it. The base is read once, besides the sample, and written once.

| 3M x 64, 820 MB, on a local disk | Release, s | Runs, s |
|---|---|---|
| 12 workers of one thread | 3.0, 2.3, 2.7 | 2.8, 2.7, 3.0 |
| One process of 4 threads and 4 GiB | 3.4, 2.0, 2.6 | 3.7, 4.5, 4.4 |
| The same with 500 MiB, so rows wait in the store | 2.9, 2.1, 3.8 | 6.3, 5.2, 8.2 |
| The same with 270 MiB | 4.3, 5.3, 4.3 | 10.0, 8.3, 8.9 |

So the build itself is no quicker, and in one process it is slower. The two builds also differ in their training, which
was not timed apart. With ample memory the process now holds the whole base: 1.2 GB at its peak, against 0.4.

A profile later showed that half of the build went to writing the runs. Each was merge-sorted twice, its rows were copied four
times, and Arrow's `Take` waited for each row in turn. One counting sort and a prefetching gather took the user time of 4M x 64 on
4 threads from 6.0 to 4.3-4.9 s, below the release's 4.8-6.4 s. What remains is the price of sorting the whole base: memory for all of
it, or a second trip through the disk. The training's estimate of memory had also grown, so that the planner refused this build under
270 MiB, which the release ran. It now needs about 245 MiB, and the release about 180. A refresh after a `MERGE` reads the base and the
index, where the release read the base and wrote the index, and on a local disk writing is the cheaper.

No file can be written until the last chunk is read, so a store that moves 450 MB/s needs 58 s for a base of 13 GB.
Writing a file for each run and each wave of chunks would overlap the two, and need less memory. It was not built: it gains
only where the store can read and write at full speed at once, and a small process would need dozens of waves.

Rows that wait in the store cost a few requests for each pair of a chunk and a run. That is why they wait in memory whenever three
quarters of the workers can hold them, and why stored chunks are as large as memory allows.

With training in branches and digests, the build took 1.13 times as long as that of 0.2.0. Its profile is flat, and up to a third of it is the
first touch of pages, which on this virtual machine costs from 0.1 to 2 s a GB. So seven alternating runs are the least that tell anything.

| 4M x 64, six busy cores | Against 0.2.0 |
|---|---|
| Every large buffer mapped afresh | 1.10 |
| Large buffers from malloc, which reuses them. Dropped for `base/page_range`, which does that under any `--memory` | 0.95 |
| `base/page_range`, with the machine at a load of 40 | 1.13 and 1.17 |
| And a sample of this size trained in one task | 0.87 and 0.94 |

Writing past the page cache would spare up to a quarter of the CPU, but the next join would then read from the disk. It was not tried.

The exchange is checked by the sum over positions that a join has for its queries. Readers add each row, and a run's task subtracts those that it
writes or finds stored. A stripe's check by counts and checksums would have needed a step to tally the split lists, and would not cover a refresh's verdicts.

## Joining

A stripe is some whole runs, dealt to the lightest stripe in turn, so its holders read it from the store and only share it
with each other. If that leaves one stripe with over 1.75 times the mean, or too large for memory, the rows are
exchanged as from any table. The same goes for format 1, and for an index that another tool has compacted.

| 100k queries, the same base and workers | Seconds | Shipped, MB |
|---|---|---|
| APPROX with the release's index, 3 copies | 3.5, 2.7, 3.6 | 2,020 to 2,050 |
| APPROX with runs, 2 copies | 2.0, 1.6 | 1,020 and 1,280 |
| The same, 1 copy | 1.3 | 207 |
| EXACT on regions, 2 copies, no index (one run) | 3.9 | 2,030 |
| The same with the index (one run; equal rows) | 2.6 | 1,250 |

On [the slow cluster](job-start.md#the-rig) of 24 workers, whose store sends 150 MB/s and takes 30 ms a call, APPROX of `tallyway64` took 14.9 to 16.5 s with the index and 21.3
to 26.8 s without, in six pairs. It ships 1.7 GB instead of 2.9.

An index does not spill rows into a second list. On `phrases` a join with it took 9.9 and 10.8 s, against 17.0 and 17.8 s for one that spilled, and its scoring was no slower.

Cutting stripes inside runs would serve fleets with more workers than runs. It needs each list's place in each file, kept
through refreshes, so `--runs` stands in for it.

## Refreshing, in 0.2.0

[Format 3](index-refresh.md) replaced the matching and the marks of removed rows that are described here.

A row of a new file has the list, and so the run, that its stored copy has. The run's task therefore matches new rows with
stored rows whose files are gone, by comparing their values, and records only the new number. There is no hash to collide.
The price is that such a refresh reads the whole index. A row of a list that is split between runs may reach the other
run, and is then simply written again.

| 1M x 64 in Delta; MB written | Release | Runs |
|---|---|---|
| Build | 274.1 | 274.4 |
| `MERGE` of 1% of the rows, which rewrote every file | 274.1 | 8.2 |
| Another | 274.1 | 8.2 |
| Then with no change | 1.5 | 5.0 |

The 8.2 MB are about 2.7 of rows, 4.0 of changes, and the lists and centroids. It took 4.5 s, against 2.5 to 2.7 for
rewriting everything on a local disk.

Options for the mapping, none of the others built:

- Ranges in the manifest are tiny if a rewrite keeps the order of rows. If it does not, every worker would load a number
  for every row of the base.
- A file for each run costs 4 bytes a row here, and a holder reads only its own. This was chosen. Each version has its own
  companions, so a refresh copies those files; sharing them would have needed new rules for clean-ups that race with it.

Deletion vectors would hide removed rows from other readers, but raise the table's protocol, which would shut out readers
that lack them. Rewriting a run for every removed row would rewrite everything, since a base file has rows in every run.
So removed rows stay until they are an eighth of their run, and `--compact` is there for those who cannot have that.
