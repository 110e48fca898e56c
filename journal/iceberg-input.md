# Iceberg as an input: the client plans, and the request carries the files

Python copied an Iceberg table to a temporary file, and the program joined that. At full size the copy is 1.5 TB through
one process. `submit` and `index` refused such a table, and a result named the copy as its input.

All times are from four cores of a busy machine.

## Who reads the manifests

| Option | Verdict |
|---|---|
| iceberg-cpp | We found no package of it, and it needs C++23 |
| Our own Avro reader | It still leaves every catalog, with its ways to log in, to the client |
| **PyIceberg** | Users already hold its table, from whatever catalog |

So the commands cannot read Iceberg, and nor can `verify`. That is the price.

## How the list travels

A file in the store would need a folder that the client can write and the cluster serves, and someone to delete it after
a `submit`. So the list is part of the request, compressed. It is the message in which the leader already sent listings
to workers. Delta's log and a scan both become a `Listing` with a `Declaration`, and all later code is shared.

A client's message could have 1 MiB, which a name with a UUID fills at some tens of thousands of files. It may now have
16 MiB. The options keep their limit, since they go into each record, and the list is dropped from them once it is read.
Like the files of a folder, it is no part of a job's identity, so a retry after an append is the same job.

## What PyIceberg cannot be left to do

- **Deletion vectors.** Version 0.12 reads manifests without the fields that place a vector, and tests each data file
  against each vector of its partition. For 3,000 files that took 4.3 to 5.8 s. We read those manifests with its Avro
  reader and the newer schema, and plan in 0.3 to 0.4 s. A vector's bytes are the same as Delta's.
- **Doubles in manifests.** Its decoder rounds them to single precision. We first took every identity partition from the
  manifest, as for Delta, and a test of each type read 0.1 as 0.10000000149. Such a column now comes from the file.
- **A scan's filter** becomes SQL for the workers. `NOT IN` keeps nulls there, because the scan does. Nested fields have
  no form in our filters, and are refused.

## Position deletes

One delete file may name rows of thousands of data files, and each range of a data file needs its own positions.
The test had 200 files on MinIO, and one 5 MB file of 4M deletes.

| Design | Requests for it | MB | The job |
|---|---|---|---|
| No deletes | | | 4.5 to 5.7 s |
| Each task that opens files finds their rows in it | 6,653 | 961 | 18.3 s |
| **The leader finds the rows and their pages, once** | 1,225 | 32 | 6.6 s |

We had expected a span of rows to be enough, but to reach a row the reader walks the column from its start. The commits
are "Read Iceberg tables in place" and "Locate position deletes once, down to their pages". A small delete file that
serves one data file is left to that file's readers. We did not build a third design, with the positions in the plan:
a tenth of the full job's base would be about 90 MB on each worker.

## The cost

`python -m bench.iceberg` joins 2,000 queries of 256 dimensions. These are the best and worst of three runs, taken in turn.
The target was 1.1 times the folder's time, plus a second.

| Files | Rows | As a folder | In place | Python grows by | Copied, at `17d5bdc` |
|---|---|---|---|---|---|
| 8 | 240k | 0.45 to 0.48 s | 0.48 to 0.51 s | 4 MB | 1.2 s, 122 MB |
| 8 | 1.92M | 2.2 to 2.6 s | 2.2 to 2.7 s | 5 MB | |
| 3,000 | 240k | 0.8 to 1.1 s | 1.0 to 1.4 s | 13 MB | 6.4 to 8.2 s, 48 MB |
| 3,000 | 1.92M | 2.6 to 3.8 s | 3.1 to 3.8 s | 13 MB | |
| 12,000 | 1.92M | 3.4 to 3.9 s | 4.5 to 4.8 s | 40 MB | |
| 3,000 on MinIO | 240k | 3.5 to 3.8 s | 3.7 to 3.8 s | | |
| The same on three workers | 240k | 3.5 to 4.1 s | 4.6 to 4.9 s | | |

Planning takes up to 0.1 ms and 3 kB for each file, so tens of thousands of tiny files would miss the target. The last
row is close too. Workers ask for each file's version, as they do for Delta, where a folder's listing has it already.
Few workers on a distant store would miss it with small files.

A table of 60,000 tiny files showed a fault that folders had too. Each task of 32 files unpacked the whole listing, so
three workers took 70 s. Small fleets now get about 96 larger tasks, and take 15 s. At 12,000 files that halves the CPU
time.

## The tests

PyIceberg writes no deletes, so the tests write them. To check those, Spark 3.5 with Iceberg 1.9.2 once wrote five
tables: of each format version, with deletes by file and by partition, and one upgraded between its deletes. Each had
updates, a new partitioning, a rename and a widened column. All joined to the same rows as Spark's own export.
