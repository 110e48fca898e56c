# A Delta log of our own: job tags, checkpoints and clean-up (overruled in part by [many nights](many-nights.md))

Data files now lie in `data/`, and checkpoints keep tombstones.

No C or C++ Delta library was available, so nearjoin reads and writes the log itself. Times below are from
one process on a local disk with a warm cache, on a 32-core AMD EPYC that other builds kept overloaded.
Trust the ratios.

## How a job finds itself in the log

A commit must be safe to repeat by any leader, and an older job must not replace a newer one's result.

| Option | Verdict |
|---|---|
| A tag in `commitInfo`; read every entry since the pinned version (the starting design) | Not built. Checkpoints drop `commitInfo`, so once another tool trims the log, a repeat would commit twice |
| A table property | Not built. It needs a `metaData` action in every commit, and remembers only the last job |
| One `txn` action a job, with submit time and id in `appId` | Kept. Every writer's checkpoints preserve it, and both questions are answered from the table's state. It costs one checkpoint row a job |

Ownership is a table property for the same reason. A test has deltalake checkpoint the table and delete its
old entries, and then runs the next job.

## Checkpoints

A job with 30,000 parts writes an 11 MB entry, half of it removes. Since each entry replaces everything, our
own reader could have skipped to the last one, but other readers could not. Opening the same tables with and
without their checkpoints, three times each:

| Table | nearjoin, with | without | deltalake, with | without |
|---|---|---|---|---|
| 12 versions of 30,000 files | 0.25-0.59 s | 3.0-3.3 s | 0.34-0.51 s | 20-23 s |
| 1,000 versions of 100 files | 0.01-0.03 s | 0.76-1.15 s | 0.14-0.16 s | not measured: the run hit its time limit |

So a checkpoint is written every 10 versions or 4 MiB of log. Publishing 30,000 files then takes 0.68-0.72 s
and under 160 MB, checkpoint (0.7 MB) included, and pinning the output 5 ms, as it skips the file columns.
Version 1,000 of the small table takes 26 ms.

The protocol keeps tombstones in checkpoints for a week, which for nightly jobs would be seven times the live
files. They serve only `VACUUM`, which cannot see `_data/`, so ours are left out. Clean-up reads the removes
in the retained entries instead, which also works for a retention longer than that week.

## Clean-up against an index refresh

A refresh keeps files of its pinned version. If another version has dropped them meanwhile, the commit brings
them back, and a clean-up may be deleting them at that moment.

- Checking that the files exist before the commit leaves a window.
- Forbidding it is simple and safe, but fails the second of two queued refreshes even when nobody cleans.
- Committing a marker entry before cleaning is safe, but a job would no longer be the only source of versions.
- Kept: each side writes a note, then looks for the other's. It costs nothing unless files do come back. A
  test runs each side inside the other, before each store call in turn.

## What reading the protocol changed

- Wrong guess: that a table with V2 checkpoints forbids classic ones. Writers may always write them.
- The protocol's example of an inline deletion vector is not in the format that it specifies: it has another
  magic number. Only the specified format is read. Test vectors are built from the specification and checked
  against deltalake's SQL engine, as deltalake writes none.
- A remove with `extendedFileMetadata` must repeat the file's tags.
- Data files are meant to be outside folders that start with `_`. We keep `_data/`, because with the usual
  layout a glob silently mixes versions. [That has since changed](many-nights.md#where-the-data-files-lie).
- Not from the protocol: the JSON parser takes a zero byte for the end of its input, so an entry with a hole
  of zeros could lose actions silently. Zero bytes and empty entries are now damage.

libFuzzer with ASan and UBSan ran for 5 minutes each on JSON entries (462,000 inputs), Parquet checkpoints
(207,000), and bitmaps and URLs (798,000), and found nothing. Arrow and CRoaring were not instrumented. A
seeded mutation test stays in the suite.
