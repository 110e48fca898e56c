# The bytes of the clustered job

In [the full job](full-run-on-the-new-path.md), 240 of a worker's 550 busy seconds follow its bytes, and 46 s lie before the first read and after the last block. The aim was 480 s in place of 662.
**This work misses that by far.** No row is written or shipped more often than the design needs, but for the two cases below, and only one of those is in the full job. No fleet has run either.

## Counted on a stand-in

280k x 2M x 256 on eight workers of one thread and 300 MiB, with 13 stripes each and codes for one. The input has 2,350 MB. A build with counters, which is not in the tree, counted each message and each call to scratch, before the changes below. These are **measured** MB, for all workers.

| Cause | Network | Written | Read | On text-like data, where that differs |
|---|---|---|---|---|
| The base's products, and gathering them | 1,551 | 2,107 | 2,123 | |
| Stripes, and their keys for the check | | 2,096 | 48 | |
| Stripes that were filled again, or copied for relief | 0 | 0 | 0 | |
| Stops: 6.3 for each stripe, of which the sample has 2 | | | **13,136** | 21,005 read, in 10 stops |
| The queries' products, and their way to the blocks | 221 | 301 | 329 | |
| Tiles that are parked | 183 | 332 | 338 | 1,908 shipped, 5,864 written, 6,166 read |
| Tiles that are claimed | 34 | | | 1,677 shipped |
| Floors and results | 45 | | | 247 shipped |
| The training's sample, and the broadcasts | 64 | | | |
| All | 2,098 | 4,836 | 15,974 | |

A rule from a quarter needs no stops for its sample. It reads the products 1.25 times more instead.

| Passes over those bytes in memory | For each row of the base, by the code | Share of the CPU, by `perf` |
|---|---|---|
| Coding at the stops | 3 at each | 13% |
| Reading scratch from the page cache | 1, and 1 at each stop | 6 to 8% |
| Writing scratch into it, most of which is the clearing of fresh pages | 2 | 3 to 16%, by what fresh pages cost that minute |
| Other page faults, half of them for codes | | 3 to 4% |
| Copies in our code and in TLS. No caller has over 0.6% | About 8 | 3 to 4% |
| Sockets | 2 | 2.5% |
| Checksums: 1.8 for scratch, and 0.4 for the network | 5, and 1 at each stop | 2.2% |
| Packing and unpacking; encryption | 2; 2 | 1.2%; 0.9% |

## What the 8.8 GB are

The stand-in has no hot cluster of 51 stripes, so this is **estimated**, for one of 356 workers. It rests on the plan that `explain` gives, on the packed sizes above, and on [the model of the visits](approx-bytes.md#the-full-job-counted), scaled to stripes of 468,000 rows.
Only the total and the 577 copies were measured.

| Cause, GB | Shipped | Written | Read from scratch | Do repairs need it? |
|---|---|---|---|---|
| The base, from its reader to its first holder | **3.7** | 4.4 and 4.4 | 4.4 | Without the products, one lost holder has all of the base read again |
| Copies of hot stripes that are made ahead | 0.3 | 0.3 | 0.3 | No, the balance does |
| 577 copies for relief | 0.7 | 0.8 | 0.8 | No |
| The queries, to their bundles and blocks | 0.4 | 0.7 | 0.7 | No |
| Tiles of the hot fifth of the queries: about 32 stripes each, nearly all on different workers | **1.9** | Up to 1.9, with the next row | As much | No |
| Tiles of the others: about 4 stripes | 0.7 | | | No |
| Floors, probes and results | 0.4 | | | No |
| The sample and the held-out queries, at the readers | | | 5.5 | No |
| Stops: 11.3 stripes, 3.2 times each or more | | | **17** | No |
| Not explained, such as tiles that a second copy took over | 0.7 | | | |
| All | 8.8 | 13 | 31 | |

On a virtual machine like those, a byte of the disk costs about 1 ns: 0.45 in the page cache, and 0.4 at the host (**measured**, below). Even if all 44 GB reached the disk, that leaves about 190 of the 240 s to the 22 GB in the tunnels.
So by this estimate **a shipped byte costs about 17 ns at its two ends, and a byte of scratch a seventeenth of that.** My first guess, that the disk was half of it, was wrong.

## What changed

**The sample takes one sweep.** [An earlier entry](sweeps.md#rounds-that-meet-every-stripe) blamed the second on blocks that began late. A trace showed two whole sweeps in a row, with equal tiles.
A block of 512 queries had no room for a quarter of all lists for each, so it was cut into spans, and those go one after another. Under an elevator the sample now has a block for each span, and all are open at once.

| Stand-in, in turn, with equal digests | Before | After |
|---|---|---|
| Clusters, three runs: stops | 674, 658, 670 | 550, 559, 547 |
| GB read from scratch | 16.7, 16.4, 16.6 | 14.2, 14.4, 14.1 |
| CPU seconds of the stops | 8.6, 8.0, 8.8 | 7.1, 7.1, 7.5 |
| Seconds of the sample, on two cores | 2.3, 2.1, 2.4 | 1.4, 1.4, 1.5 |
| CPU seconds of the job, whose noise is as large as the gain | 42.3, 39.4, 41.0 | 40.4, 38.1, 41.7 |
| Text, one run: stops; GB read; CPU seconds | 1,039; 30.0; 115 | 885; 26.8; 110 |

It gains only where memory is small beside the number of lists, and nothing with a rule from a quarter. So the full job gains nothing from it.

**The queries are read during the training.** They could wait in memory only if they took an eighth of it. On 356 workers they take a seventh, so the store stood idle until the lists were known, and it then bounds the next 225 s.
Under an elevator, they and the training may now share a third, since no stripe or block is there yet. On four local workers of 400 MiB the queries were all read before the lists, and the peaks were 265 to 284 MiB, against 268 to 287.
That training took 0.2 s, so **the gain is not measured**. For the full job it is the training after its sample, an estimated 5 to 10 s.

## What was not worth it

| Option | Numbers | For a worker of the full job |
|---|---|---|
| Bring a stop's values into huge pages of the page cache | 480 MB from the disk, twice each: 0.25 ns a byte, against 0.36 and 0.45, and 0.07 less to evict them | 4 s. It needs a recent kernel, and a call that waits |
| Read them past the page cache | 0.02 to 0.04 ns, but 0.2 s of waiting for each stop | 9 s less CPU, and 7 s more of waiting |
| Pack the stripes on scratch | It saves 0.15 ns a byte, and unpacking takes 0.12 | Nothing |
| Ask for the keys of all 73 slots at once | 6 ms for each stop in place of 16, from a cold cache | 0.4 s |
| Fewer copies in TLS and the frames | Under 1% of the stand-in | 3 s |

## Before the first read, and after the last block

A job of 190 files on four workers, with every call to MinIO logged and delayed by 0.1 s, showed **no wait for a heartbeat or a timer between steps**. All is calls in a row.

| Phase | Calls in a row | In the full job |
|---|---|---|
| Admission, with the wait for the store's clock to tick | About 28 | A few more for the listing |
| From there to the first footer | 5 | |
| Opening | A task's footers, one at a time | 70 for each worker, with 356 at once. More at once would pass what S3 allows under one prefix |
| Planning, and starting again | 7 | |
| Committing | About 24 | Each of [the four listings](spare-copies.md#chunks-and-listings) has 8,010 parts, and takes two or three rounds |

None of those was shortened. The listings belong to the ending, and their rounds could become one each if the store were told the names that are expected.

## What stands in the way

1. **The hot tiles.** A worker holds one or two hot stripes, which are seldom neighbours, so a query makes a journey for each visit. With three neighbouring hot stripes on each holder, the journeys would fall from 32 to about 15, and the copies rise by 0.6 GB.
   That saves about 0.4 GB, or 7 s. It needs an inbox that keeps a query once for all its stripes, and room for two more stripes. **Projected**, and not built.
2. The copies for relief are 11 s of shipping. Each that is gathered also makes 92,000 small reads at the readers.
3. The sample and the held-out queries are 15 billion exact pairs on a worker. At the 1.3 to 1.6 ns that one took here, that is about 20 s.
4. The base must cross the tunnels once, for 63 s, and the cold tiles and results for 19.

With the small reads and the tables above, what could go comes to an estimated 50 s. So **no saving of bytes takes this job below 600 s on those machines.** The rest of the way is in the 135 s of the sieve, or in a network that costs no CPU.
