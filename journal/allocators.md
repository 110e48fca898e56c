# Keeping freed memory inside --memory

## The problem

The planner budgets live memory, but `--memory` promises a bound on the resident set. With the allocators as they
come (glibc's, and Arrow's own beside it), a join under `--memory 300M` peaked at twice that.

## Options

Whole joins on 8 threads, k = 10, 64 dims, three runs each, alternating. "Base" is 10k queries x 4M rows, and
"queries" is 2M x 5k. The machine was overloaded, so system CPU time stands in for wall time: it is where the price
of page faults shows. User time did not differ beyond the noise.

| Peak MiB, system CPU-s | Base, 300M | Queries, 300M | Base, 16G | Queries, 16G |
|---|---|---|---|---|
| As they come | **609-631**, 1.1-1.9 | **484-496**, 3.1-4.6 | 1,723-1,737, 0.4-1.0 | 1,277-1,344, 2.8-5.1 |
| One allocator; blocks over 256 KiB go back to the system | 199-202, 5.0-6.2 | 102-105, 7.0-9.8 | 1,514-1,515, 1.1-1.8 | 412-434, 5.2-6.6 |
| The same, with the threshold at memory / 64 / arenas (kept) | 224-227, 2.7-3.7 | 125-131, 6.5-7.1 | 1,551-1,581, 0.4-1.5 | 821-909, 2.0-3.6 |

Scaling the threshold holds the bound where memory is tight, and costs nothing where it is not.

A threshold four times higher (memory / 16 / arenas) about halved the system time of the base job under 300M and
1G (two runs each: 2.5-3.2 to 1.2-1.5 s, and 2.9-3.1 to 1.4-1.6 s). But it peaked at 93% of 300M and 93% of 160M,
against 77% and 87%. The bound is a promise and the time is not, so the lower one stays.

## Holes

A join that wrote 60M rows in 3,000 parts under `--memory 160M` grew steadily to 333 MiB, with no leak that heaptrack showed.
The heap fragments: glibc 2.36 does not reuse freed aligned blocks, which Arrow and the kernel ask for, while the small
remainders beside them sit in its thread caches. One run each:

| | Peak MiB |
|---|---|
| No fast bins | 267 |
| No thread cache, which only the environment can set | 104 |
| `malloc_trim` twice a second | 114 |

A thread now trims, but only while the process is above three quarters of its memory, so other jobs pay no page faults.

## Start and exit

The program ends with `_Exit`, freeing nothing, and its client waits on answers, never on a polling timer. A join of
100 x 1,000 rows took 72 ms as a whole process (62 to 116 ms over 20 runs, output in memory), of which the dynamic
loader was 35% of the CPU samples. On a disk that other programs kept busy the same join took 265 to 740 ms: it makes
about 30 fsync calls in a row.
