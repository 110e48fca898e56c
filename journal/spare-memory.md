# Values on scratch: inner rows in spare memory (overruled in part by [sweeps](sweeps.md))

[Sweeps](sweeps.md) replace this for joins that probe with many queries. Figures are from a busy Xeon with a virtual disk, in single runs unless a range is given. No change here alters a digest.

## The problem

While [the full job](full-run.md) scored, a worker made 5,000 to 14,000 reads of scratch a second, of which 2,000 to 3,500 reached its disk. It spent 91 s in those calls, beside 185 s of computing.

*Dense* imitates that: 320k x 4M x 256 in six clusters and 141 lists. A query meets 779,000 rows on 6.6 stripes, which fetch 85 rows for it and return 50. A small program priced a fetched row of 1 KiB:

| Share of a stripe's rows that is wanted | 0.5% | 3% | 15% | 50% |
|---|---|---|---|---|
| From the page cache, core-µs | 1.2 | 1.3 | 0.9 | 0.4 |
| From the disk, prefetched: core-µs; µs in all | 5.0; 8.5 | 4.8; 8.6 | 2.1; 3.7 | 0.7; 1.4 |
| Past the cache, 128 requests at once | 2.5; 10.7 | 1.7; 9.0 | 0.6; 4.3 | 0.2; 1.4 |

Scoring a row that is in memory takes 0.12 µs. So no way of reading comes close, and most reads have to go.

## Options

| Option | Verdict |
|---|---|
| Stripes return bounds, and only finalists are fetched | Not built. It would leave about 23 fetches of 85. But most visits find a finalist, so most queries would be shipped again, at about 20 µs each through the tunnels |
| Four more bits for each value, in memory | Not built. It leaves at least the 50 rows that are returned, and its 128 bytes a row would cost the full job its single pass |
| Map the scratch files | Not built. A failing disk would kill the process, and the pages would count against `--memory` |
| Plan room for the inner rows | [Rejected before](approx-inner-rows.md): that room must take lost workers' stripes |
| Keep them in whatever memory is free at the moment | Kept (`base/spare_copy`) |
| Write those rows only when they must leave memory | Not built. Memory could then not be given back at once |

A plan reserves memory for a loss, for reading and for building, and scoring uses little of it. Each slot now lies on scratch in layers of 128 KiB, with the inner layers of all its lists first.
Its start stays in memory too. The thread that watches the resident size bounds these copies, so that the process stays a sixth under `--memory`, and at least 192 MiB. All give way evenly, and grow back when they are next used.
So no plan changes, and a worker under about 300 MiB keeps none.

## Each change's gain

The page cache was emptied of scratch every second. **That flatters the first rows**, since a real machine's cache has the memory that the process leaves.

| Job | Program | Calls a query | kB from the disk | System, core-s | Scoring, s |
|---|---|---|---|---|---|
| Dense on two workers of 2,600 MiB, with about two thirds of the values in memory | Before | 24 | 211 | 46 | 146 |
| | Spare copies | 2.9 | 19 | 17 | 114 |
| 66k x 1.8M of it on one of 1,600 MiB, in blocks of 400, with about a third | Before | 45 | 317 | 12.8 | 50 |
| | Spare copies | 14 | 115 | 7.3 | 37 |
| | All slots start their reads before any waits | 23 | 97 | 7.2 | 28 |

The full job's stripes have 39 slots, so a small tile waited for the disk up to 39 times in a row. A read now tries the cache for each stretch, and crosses gaps only after two near misses. Before, one miss
prefetched all later gaps, also between pages that were cached.

With everything cached, on 200k x 2.5M x 256 and eight workers of 1 GiB, whose spare memory holds nearly all values:

| Change | Core-ns a byte before | After |
|---|---|---|
| Spare copies, and slots that are written from their pieces with no copy between | 13.7-13.8 | 12.1-12.6 |
| Those rows are scored in place, query by query | 13.8-13.9 | 13.1-13.7 |

At first a build made each copy whole, and then cut it again. That took fresh pages for every stripe, and the real workers already spent 11 s of their 22 s of building in the system. A copy now fills only its share, and builds
reuse each other's pages. The smaller job's page faults fell from 122,000 to 96,000. None of this has run on real machines yet.

## What is left

A build still reads the outer rows back. Coding rows as they arrive would spare that, but a panel's scale and order depend on all the rows of its list.
