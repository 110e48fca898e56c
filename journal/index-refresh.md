# An index that is true, quick to refresh, and opened without footers (overruled in part by [later nights](later-nights.md))

Deletion vectors now need `--deletion-vectors`, and a refresh reads far less.

Times are for 4M x 64 (1.1 GB) in one process on six cores of a shared machine, whose load was 30 to 100. Wall times vary
by up to a factor of two, so core-seconds are given too. "The MERGE" rewrites every base file and changes one row in a hundred.

## The problems

- A refresh marked removed rows in a file of its own, so other readers saw deleted rows, and both copies of a changed one.
- A refresh after the MERGE took as long as a build. It gave every row its list again, and read the whole index to compare values.
- Planning a join opened each file of the index and of the base: 14 s for 435 files on a real cluster.

## Hiding removed rows

| Option | Verdict |
|---|---|
| Rewrite each run that loses a row | Every reader can read it. But a base file has rows in every run, so the MERGE rewrites all, and writing is half of a build |
| Smaller files | At 1% of scattered changes, a file of 500 rows is almost sure to be hit |
| A column that says whether a row is live | Changing it means rewriting the file |
| Deletion vectors | 2 bytes for each removed row. Chosen, but only above 64 MiB, since below that they save nothing that a user notices |

The readers were tried on an index of 49,750 rows, with 500 hidden in three files.

| Reader | Rows |
|---|---|
| polars 1.44, DuckDB 1.5.5, deltalake 1.8 (`scan`, `QueryBuilder`, and after `optimize`) | Right |
| `to_pyarrow_table` of deltalake 1.5 and 1.8, with the pyarrow engine | Refused |
| `QueryBuilder` of deltalake 1.5 | The right number, but in 20 reads of 60 some were hidden ones. With one partition, 0 of 60 |
| After `optimize` of deltalake 1.5 | 99,750: it ignores the vectors, and its `remove` actions lack them, so the old files stay |

The first trial of `QueryBuilder` only counted rows, and passed. Its plan deals a file's batches to several threads before it applies the vector, which
delta-rs mended in its pull request 4692. The doubling led to `nearjoin.rows`: an index with a filter has no known number of rows, so a join could not
tell that another tool had changed it.

Lowering the protocol after `--compact` was dropped. Delta's protocols may only rise, unless the history is cut or its checkpoints are protected.
Vectors inside the log would save a file for each run, but would put up to 19 kB for each file into every log entry and plan.

## Finding the rows that only moved

In a build, sampling and reading took 0.4 s, training 0.3, assigning 0.6 and writing 1.4. A refresh that assigns every row cannot stay under half of that,
and one that reads the index's vectors cannot on a cluster, where the store is the bound. So each row stores a digest, and the digests meet in a hash join.
With 64 bits, a refresh of 1.5 billion rows would mistake one about once in a thousand nights, so there are 128: 6% more bytes at 64 dimensions.

| Refresh after the MERGE | User, core-s | System, core-s | Peak, GB |
|---|---|---|---|
| 0.2.0 | 9.5 to 12.5 | 2.0 to 3.6 | 1.7 |
| Digests, with hash maps for the matching and for earlier moves | 4.4 to 4.7, and 4.8 to 5.7 for a second refresh | 2.0 to 3.2 | 1.8 |
| With plain chains, and moves merged in the order of the rows | 3.2 to 4.7, and 3.6 to 4.6 for a second | 2.0 to 2.9 | 1.7 |
| The same, but reading each chunk again after its verdicts | 4.1 to 4.7 | 2.8 to 3.7 | 0.8 |

Reading again was meant to spare the page faults of holding the base. It spares none, since every read gets fresh pages, and on a cluster it would
double the store's work. The rows therefore wait, as in a build.

The aim was half of a build. In one process it is missed. Five alternating runs, with the training in branches:

| | Build, s | Refresh, s | A second refresh, s | Refresh against build |
|---|---|---|---|---|
| 0.2.0 | 3.2 (2.4-3.7) | 2.9 (2.7-3.8) | 3.4 (2.6-4.1) | 0.73 to 1.18 |
| Now | 3.9 (3.0-4.0) | 2.5 (1.9-2.8) | 1.9 (1.8-2.9) | 0.63 to 0.72 |

What is left is flat: reading the base 16%, reading the index's numbers 11%, matching 11%, hashing 7%, and three small synced files for each run.
A refresh writes 30 MB where a build writes 1,106, and of the index it reads 32 bytes a row. So where the store is the bound, it moves about 0.57 of a
build's bytes, nearly all of them reads. 

A second look gave 0.64 to 0.73 in one process. The benchmark had charged a refresh only the job's own seconds, and a build its whole process, which is
0.3 s more. Of 1.6 s, reading the base and the digests takes 0.6, matching 0.15, writing 384 small files 0.45, and starting and ending the process 0.3.
Reading each chunk again was tried once more, now that buffers are reused: 1.1 GB at the peak in place of 1.8, and 0.68 of a build against 0.63.

On [the slow cluster](job-start.md#the-rig), a chunk's second task ran on any worker, so the refresh shipped the base after all. It now runs where the rows are. With 24 workers,
and a store that sends 150 MB/s, it reads 1.2 GB and ships 0.4, where a build reads 1.1, ships 1.2 and writes 1.2:

| The store takes | Build, s | Refresh, s | Ratio |
|---|---|---|---|
| 100 MB/s, of which the writers got about half | 33.0, 36.7 | 16.6, 18.2 | 0.50 |
| As much as the workers can send, and the sample has twice the runs | 21.6 | 18.8 | 0.87 |

So half of a build is reached only where writing costs more than reading. Doing better means not reading the base, and so knowing from the table's log which rows changed.

Not built:

- Small deletion vectors inside the log, which would spare a third of the files, and by the profile under a tenth of the time.
- Letting each reader decide alone, from all stored digests or a Bloom filter of them. That needs memory that grows with the job.
- Sending whole rows to the partitions. It saves a step, but shuffles the base.
- Comparing each new file with the old one that it replaces. A MERGE may shuffle rows between files.

The same matching settles every case in which the index cannot be trusted to cover a file: rows that were skipped as invalid, another filter, or
rows that another tool deleted. Every file then counts as new, and only what the index lacks is written. Each of those used to rewrite it.

## Planning without footers

A data file's name gives its rows and the size of its row groups, and the manifest keeps the base's whole snapshot. If a listing shows the same files,
that snapshot is the join's. With 435 index files and 100 base files on MinIO, `explain` made 555 requests before and 16 after.

A join still reads the base's footers if it has keys, or if a filter left out whole files of a table that is not Delta.

## Writing the runs

Half of a build is the writing, and about half of that waits for the disk. A worker now writes twice as many runs at once, where memory allows. On this
machine the gain was within the noise, and it was not measured on a cluster. The rest of the profile is flat: the kernel's copy of the files 24%, first touches of
the base's memory 23%, encoding 13%, and two gathers 8%. The first two are the price of sorting the whole base before any of it is written.

## Builds and refreshes against 0.2.0

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

`make bench BENCH="lists --cores 6 --repeats 5 --release OLD"`, on `tallyway64` in one process, on busy cores of the Zen 5, recorded in commit `035835f`.

| Job | Seconds | Peak GB | 0.2.0 |
|---|---|---|---|
| Build | 2.9 (2.7-3.6) | 1.8 | 3.1 (2.8-3.5) |
| With `--memory 500M`, so that rows wait on scratch | 3.1 (2.9-3.5) | 0.5 | 6.8 (6.2-8.1) |
| Refresh, after every file was rewritten and 1% of the rows changed | 1.9 (1.6-1.9) | 1.8 | 2.8 (2.7-3.4) |

Such a refresh must still read the whole base, so it gains most where writing is slow. This one used [deletion vectors](../docs/formats.md#the-index).
Without them, which is the default, it also rewrites every run that has lost a row.
