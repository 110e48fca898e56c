# The Python package runs the program (overruled in part by [Iceberg as an input](iceberg-input.md))

An Iceberg table is now read in place, and not copied.

## The problem

Python users need the same joins and promises as the command line, on tables in memory, within 15% of its time.

## Options

**An extension module** would read the caller's memory with no copy. We did not build it. It would put a second Arrow, AWS SDK
and allocator in a process that already has pyarrow's, need a wheel for each Python version, and let a crash or an
out-of-memory kill take the user's notebook along. A cluster would still need the tables as files.

**A child process, with tables handed over as uncompressed files,** has one code path for local and cluster jobs, and Ctrl-C is
a signal that the program already handles. Its price is one copy. We built this, and measured the price.

## What the copy costs

A base of 1M x 256 float32 (1 GB) and 30,000 queries, on 4 cores of a busy machine; four runs each, in turn. This is near the worst
case, a short job on a large base.

| Input | Seconds, median (range) | Of which outside the program | Handing over 1 GB |
|---|---|---|---|
| The command, on Parquet | 4.5 (4.4-5.3) | | |
| NumPy | 5.4 (4.9-5.6) | 0.47 | 0.25-0.35 |
| Arrow | 5.3 (4.6-5.5) | 0.50 | 0.25-0.35 |
| polars | 4.9 (4.8-4.9) | 0.50 | 0.25-0.35 |
| pandas, converted whole | 8.2 (7.5-10.4) | 3.0 | 1.8-2.7 |
| pandas, converted by batch | not timed again | | 0.75-0.95 |

The client's own share is steady, at about a tenth of this job. The medians are 9 to 20% above the command's, but the program's
own time varied by as much between runs. An earlier series with 20,000 queries gave +17% for NumPy, -2% for Arrow and 0% for polars.
So the target is about met at this extreme, and not with room to spare; for pandas it is probably missed. The copy's cost does not
grow with the work, so longer jobs feel it less.

## What we got wrong

- **pandas.** `Table.from_pandas` spent 1.5 s of its 2.3 inferring the type of a million small arrays. Giving it the type cut the
  conversion to 0.6 s in isolation, but the call gained nothing: it still built a second gigabyte, and fresh memory was slow to touch.
  Converting 8,192 rows at a time reuses the memory. Doing that with `from_pandas` itself took 3.5 s, so both changes are needed.
- **.npy seemed to load more slowly than Arrow IPC** (2.0 s against 1.2 s), and we nearly dropped it. With the order of the runs reversed
  the gap vanished (0.29 s against 0.35 s on a job with ten queries): whichever ran first paid for cold memory.

## Smaller choices

- The program stays in Python's process group, so a scheduler that kills the group leaves no orphan. A terminal's Ctrl-C then reaches
  both, and a second signal means "leave without cancelling". So the client waits a second before it sends one itself.
- `to_numpy` masks missing neighbours. Padding with -1 or with a real id is a known source of wrong answers in other libraries.
- The wheel takes the folder that `make dist` builds, so there is one list of bundled libraries. It is 43 MB.

## Lazy tables

`memory` bounded the program, but Python read a stream whole before it wrote it. Reading batch by batch was not enough, because
most libraries read ahead of a slow consumer without limit. Growth of Python's peak for a table of 1.07 GB (700,000 x 384, four
Parquet files with row groups of 20,000), one run each on a busy machine:

| Reader | MiB |
|---|---|
| Arrow dataset, defaults | 2,333 |
| The same, read-ahead of 1 | 321 |
| The same, no read-ahead and no threads, with `pre_buffer` | 476 |
| **The same, without `pre_buffer`** | 226 |
| polars `collect_batches`; `sink_ipc` | 1,350; 1,449 |
| **`collect_batches` with `POLARS_ROW_GROUP_PREFETCH_SIZE=1`** | 415 |
| Lance `to_batches`, with defaults or with every read-ahead at its least | 1,620 |
| **Lance, `to_table` by ranges of rows** | 214 |
| PyIceberg `to_arrow_batch_reader` | 2,846 |
| PyIceberg, a file at a time | 1,534 |
| **Its files through `ParquetFile.iter_batches`** | 114 |
| DuckDB, as a stream; **with batches of 8,192** | 1,457; 574 |

Most of what is left for polars is the file that it maps: on one file of 512 MB it grew by about 570 MiB with any other setting.
We expected Lance's own settings to bound it, and they changed nothing. Ranges of rows
[proved wrong](bugs/lance-was-read-in-pages.md), and are gone. An Iceberg file bypasses PyIceberg only where that has nothing
to do: no deletes, no filter left to apply, and the same fields. A Delta table is not copied at all.

## When Python is killed

SIGTERM runs no `finally`, so the program went on and committed. A signal handler in Python would miss SIGKILL, and works only on
the main thread. So the program asks Linux for a signal at its parent's end, and treats it as one Ctrl-C, which also cancels on a cluster.
A pipe would have done, but a child that Python forks meanwhile would hold it open. For the temporary folder and a local cluster
that delay does no harm, so a shell waits on a pipe and removes them.

## A result in one file

It used to be read at once, since the next job may replace it; 30M rows then passed `memory`. An open descriptor would pin a local
file, but not one on S3, and it cannot be pickled. So a file of up to 16 MiB is kept, and a larger one is refused if it has changed.

## What `pip install` fetches

It built in the developers' environment: 196 packages, 907 MB fetched, and 4.4 GB left in the checkout, of which deltalake alone was 1.2 GB.
It now cuts `environment.yml` at a marked line, so that there is still one list, and builds in a temporary folder: 107 packages, 299 MB
and 1.4 GB. We also dropped GCC, which only supplied libstdc++'s headers; those come as a package of their own.
