# Around the kernel: fewer copies of queries, and fewer bytes of result (overruled in part by [small jobs](kernel-small-jobs.md))

Queries are now read and checked in a step of their own.

## The problem

Nine of 30 grid cells were under twice the speed of Faiss, most with many queries on a small base. They spent 2 to 3.5 s
of CPU in the system. In the worst, `perf` gave 31% to zeroing fresh pages, and 24% to the kernel's scan. A query was
sealed, copied into a file, synced, read back, sealed again and copied into a message, all within one process.

## The outcome

Whole processes on 4 cores, writing one Parquet file. Medians of three alternating runs, with the wall time's range,
at a load average near 50 on 32 cores. The "after" build also has some changes to the kernel and the cost model from
the same half hour, so the system time is the surer sign of what these changes did.

| Cell | Wall s before | After | System CPU-s | Peak MiB |
|---|---|---|---|---|
| tallyway, 16 dims, k 1,000, wide | 1.51 (1.46-1.85) | 0.98 (0.93-1.08) | 1.52 to 0.70 | 540 to 534 |
| mean, 16 dims, k 100, wide | 1.81 (1.81-1.90) | 1.36 (1.27-1.53) | 1.67 to 0.98 | 500 to 431 |
| mean, 128 dims, k 10, wide | 1.91 (1.81-1.99) | 1.29 (1.28-1.29) | 1.53 to 0.30 | 460 to 173 |
| noise, 1,536 dims, k 1, wide | 2.54 (2.53-3.05) | 1.44 (1.43-1.49) | 3.37 to 0.57 | 684 to 264 |
| repeats, 1,536 dims, k 100, wide | 3.28 (3.20-3.38) | 2.17 (2.17-2.33) | 2.35 to 0.53 | 629 to 323 |
| noise, 768 dims, k 1,000, deep | 1.74 (1.64-2.35) | 1.61 (1.55-1.75) | 1.13 to 0.76 | 1,547 to 1,545 |
| APPROX on tallyway, 64 dims | 3.41 (3.36-3.43) | 3.49 (3.37-3.75) | 1.73 to 2.08 | 1,822 to 1,776 |

The last two did not gain. We had guessed that the same overheads ruled APPROX, but its profile is scanning (37%),
k-means (16%) and the rest of the kernel; zeroing and copying are 11%. The deep cell zeroes pages for its base (18%).

## What was kept

1. **A tile that stays on its worker shares memory.** Rows are sealed when another worker first claims a tile, and
   candidates only for an owner elsewhere. All that crosses the network or the store still has its checksum.
2. **A short job with large blocks does not stage its queries.** Owners read blocks from the input, and the ids are
   checked last. The price is that a bad query is found during the scoring, and a repeated id after it, so this is only
   for jobs predicted under 30 s. With the first change, page faults in the noise cell fell from 301k to 39k.
3. **A dictionary for `base_id`.** A large result tends to come from a small base. In the first cell the file fell from
   322 to 205 MiB and the commit from 0.37 to 0.22 s, for 0.16 s of user time. Past 16k ids the dictionary gives way.
4. **Write-back starts during the copy** into a single file. [Writing Parquet](writing-parquet.md) found nothing at
   110 MB. At 205 MiB the commit went from 0.22 to 0.18 s, and in a second series from 0.25 to 0.21 s.
5. **Parts are deleted in parallel.** A trace showed 0.16 s of serial `unlink`. The gain was not measured on its own.

## What was dropped

Three runs each, mostly at a load average near 200, where only CPU time and faults mean much. None was committed.

| Idea | Result |
|---|---|
| `M_TOP_PAD` of 64 MiB, so that glibc keeps its heaps | 86k faults to 85k. Once the copies were gone, the faults were those of the peak itself, not of memory given back |
| Huge pages for all of malloc (`glibc.malloc.hugetlb=1`) | 90k faults to 3k, but system time rose from 0.85 to 1.31 s in the first cell. In another it halved. It also needs a second `exec` |
| Vectors from malloc, for reuse, not from `mmap` | System time 0.38 to 0.40 s, and the peak from 263 to 399 MiB |
| Dictionaries for `query_id` and `rank` too | 205 to 190 MiB, for 0.2 s of user time |
| Parquet write batches of 8,192 | User time 1.59 to 1.57 s |
| Blocks of 256 queries at k 1,000 | System time 0.85 to 0.54 s and half the peak, but four times the syncs: wall 1.64 to 1.75 s |
| No staging for up to 32 small blocks too | Wall 0.88 to 0.85 s and 0.98 to 0.91 s (five runs). One binary against itself differed as much |

## The bound on memory

Sixteen runs under a tight `--memory`, with up to 32 threads, k to 1,000, 8,192 dims and APPROX, stayed within it. The
closest was 200 of 208 MiB. A file with zstd pages of 64 MB did not: 190 MiB under `--memory 128M`, and 480 MiB once four
owners read it at once. Such a page, like a compressed Arrow batch, only decompresses whole. The snapshot now records
what that takes, judged by the first page headers of a file's largest row group. The planner sets it aside, runs fewer
reads at once, and stages. That file is now refused under 128M, and peaks at 206 MiB under 330M.

Still not counted: the page or batch that planning may read from each file to learn the dims, and the reads of an index
build's segments.
