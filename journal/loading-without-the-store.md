# Stripes that load without the store

## The problem

[On 100 real workers](large-job.md#the-second-night), the second night's join waited 57 s for a few stripes. Its records name three causes.

- Even a wholly cached run needed one request, for its deletion vectors. Four of the five workers that were struck had waited for such a file, in one join or the other.
- A struck worker gave up its stripes, although it lacked only the store. Their next holders read them from that same store.
- The build had left three to nine runs in each cache. The deal evened that out through the store.

The refresh took 4 of its 22 s to open the base's footers. Then one task read the lists, stored them, read them back and stored the centroids, while all others waited.

## Uneven caches

Only the last of these was built.

| Option | Verdict |
|---|---|
| A build's tasks wait for their homes | The build would go at the pace of its sickest server |
| Leave the runs where they are | A worker with nine runs of six holds up loading and scoring by half, every night, and may lack the memory |
| A home asks the other cache for decoded rows | Its own cache would never fill |
| **A home borrows the pieces of the files** | Kept. The plan names each lender, and a piece that does not come is read from the store. A fleet that grows also needs the store no longer |

## What a refresh knows of old files

The manifest had each file's rows and cuts, but only the table's merged types. Guessing a file's facts from those would be wrong once the one file with a wider type has left. So it keeps
each file's own facts, with a hash of the file's identity, the way it is read and the program's generation. A test compares the result with opening every file.

Filters on rows and `--invalid skip` still open all files, since the workers count matches or lengths in each.

## Figures

This is 32k x 400k x 256 in 400 files and 96 runs, on 16 workers that share four cores of a busy machine. The relay of `bench.nights` held MinIO to 6 MB/s and 30 ms. The first night took 93 s.
The programs took turns three times. Percentages are the bytes from the store, of both tables.

| Job | Before, s | Now | Before, % | Now |
|---|---|---|---|---|
| The refresh | 7.4 to 8.0 | 4.6 to 5.3 | 3.5 | 1.6 |
| The join | 12.1 to 12.4 | 12.1 to 12.3 | 10.6 | 10.6 |
| With two caches of three runs, and two of nine | 16.8 to 18.0 | 12.8 to 13.0 | 17.5 to 18.6 | 10.6 |
| With that, and one such worker's server silent for 25 s | 21.1 to 22.4 | 16.5 to 16.8 | 20.8 to 21.9 | 10.5 |

So the worst night fell from 0.33 of the first to 0.23. In the refresh, the known files and the lists each saved about 1.6 s, and its downloads fell from 490 to 60.
Cached deletion vectors spare a sound join 100 of its 276 downloads, and no time. Borrowing is the third line's gain. The last line gains little more: it now waits for the queries that the silent worker was reading.
