# Fewer bytes and messages, and the last passes over a row

After [the cost of a byte](moving-bytes.md) was cut, five of the data path's targets were still missed. *Roomy* is 320k x 4M x 256 on eight workers of one thread.
*Tight* is 200k x 2.5M x 256 there, with 1 GiB each and `--force-scratch`. Unless marked, figures are of APPROX on five cores of a busy Xeon, where whole runs differ by a tenth. So small gains were judged side by side, or by their functions' samples.

## Messages

With 768 stripes of 320k x 4M x 64 on 256 workers, the base crossed the network twice. The first eighth of the chunks had 650 rows for each stripe, so chance made some stripe an eighth too large, and the deal was made again.
The early deal now counts up to 4,000 rows a stripe, while that takes at most a chunk for every three stripes. My first bound was a chunk for each worker. The simulator showed that a revision then deals differently, and cannot inherit.

| Counted once, with clocks 16 times slower | Messages | Questions for the base | Shipped, over the input |
|---|---|---|---|
| Before | 730,000 | 208,000 | 3.70 |
| With this, and the narrow columns below | 464,000 | 85,000 | 2.39 |

The full job's sample ended 24 s after its last stripe was built, with workers busy for under a third of that. Its visits widened by 1.16 at a time, and answers are merged only once they have grown by a quarter or all have come.
So each of about 27 steps waited for its slowest holder. The sample now widens fourfold, in five steps. That follows from the code, and is **not measured**.

## Bytes

Ids, positions, keys and scores now travel as offsets from their least, and a true score as the bits in which it differs from the capped one. Roomy's results fell from 135 MB to 92, and its base from 3,787 to 3,743.
Of the latter, about 650 are further copies of hot stripes.

## CPU

| Change | Gain | Verdict |
|---|---|---|
| [Spare copies](spare-memory.md) | 10 to 14% of tight | Kept |
| AMX sums start from zero, with no load | A bare loop takes 720 ns for 1,024 pairs, not 880 | Kept |
| AMX takes 32 queries and half a panel at a time | That loop takes 560. The scan gained 1 to 16% | Kept |
| The tree's descent fetches later rows within its arithmetic | A quarter of its placing, or 1% of roomy | Kept |
| Readers pack rows from scratch in pieces of 256 KiB | About 1% of tight | Kept |
| Many AMX products in a row, and then their tests | None | Dropped |
| Packing and unpacking prefetch in steps | None | Dropped |
| Scratch sums each block as it is appended | None | Dropped |
| Readers write past the page cache | 1 s less of system time and none in all, for 1 s more of waiting | Dropped |
| Chunks of an eighth of the size, to stay in the cache | 16 to 21% worse. A small page's fault costs 4 µs here | Dropped |
| Huge pages for the heap, or buffers rounded up to whole ones | 1 to 3% each | Dropped. The first can be set only in the environment, and the second took 100 to 200 MB more |

## In all

`bench/data_path.py` gave these, in core-nanoseconds for each byte, old and new in turn. They include every other change since `17d5bdc`, and the exact digests are equal.
On an EPYC, the four jobs ran side by side on eight cores each, three times. Its runs of the old APPROX sped up by over a third from first to last, so single pairs range from 0.53 to 0.88. On five cores of the Xeon there were two runs.

| Job | Machine | `17d5bdc` | Now | Ratio of medians | Target |
|---|---|---|---|---|---|
| Roomy, APPROX | EPYC | 19.9-33.0 | 16.0-17.5 | 0.74 | 0.5, **missed** |
| | Xeon | 15.4-17.2 | 8.7-9.7 | 0.57 | |
| Roomy, EXACT | EPYC | 95-109 | 72-76 | 0.69 | 0.67, **missed** |
| Tight, APPROX | EPYC | 20.8-33.7 | 16.5-18.3 | 0.75 | 0.56, **missed** |
| | Xeon | 15.6-17.4 | 11.3-12.1 | 0.71 | |
| Tight, EXACT | EPYC | 274-293 | 70-77 | 0.26 | 0.35 |
| Roomy, APPROX: shipped, over the input | EPYC | 1.63-1.68 | 0.99-1.01 | | 1.0 |

Tight's workers now keep nearly all values in spare memory, and peak at 620 MiB, not 300. A job that really needs its scratch gains less.

## What is left

Before the last few changes, these were the shares of roomy APPROX on the Xeon:

| Part | Share | What would shorten it |
|---|---|---|
| Scanning and scoring | 37% | Fewer pairs. The sample alone takes 5% of the job |
| Training, assignment and coding | 18% | |
| Sealing, TLS, sockets and unsealing | 18% | TLS records of our own, with fewer copies |
| Reading and decoding | 6% | Plain pages read straight into their place |
| Joining the pieces of slots | 3% | Unpacking straight into the slot. It is not built, since slots on scratch no longer need it |

Tight also writes each row twice, for 6%. Without the reader's copy, one lost holder would have the whole base read from the store again.

## At the release

The same method, three runs in turn. The EPYC has only AVX2 and ran `d48bc9c`. The Xeon was busy, and ran `444d2f3` on eight cores. The exact digests are equal.

| Job | Machine | `17d5bdc` | Now | Ratio of medians | Target |
|---|---|---|---|---|---|
| Roomy, APPROX | EPYC | 22.1-34.7 | 18.0-18.7 | 0.78 | 0.5, **missed** |
| | Xeon | 12.0-12.8 | 6.8-7.4 | 0.56 | |
| Roomy, EXACT | EPYC | 94-108 | 78-79 | 0.76 | 0.67, **missed** |
| | Xeon | 36.2-44.4 | 24.6-29.3 | 0.75 | |
| Tight, APPROX | EPYC | 25.2-36.4 | 21.2-23.2 | 0.84 | 0.56, **missed** |
| | Xeon | 11.0-12.2 | 8.6-9.2 | 0.73 | |
| Tight, EXACT | EPYC | 270-291 | 78-82 | 0.28 | 0.35 |
| Roomy, APPROX: shipped, over the input | EPYC | 1.67-1.68 | 1.00-1.01 | | 1.0 |
| `transport_bench` into one node, GB/s | EPYC | 1.3-1.4 | 5.4-5.7 | | 5 |
| | Xeon, where the node got 1.5 cores | 1.3-1.5 | 2.2-2.6 | | |
| [Requests for pyarrow's file](store-requests.md), counted once | | 635 | 108 | | 60, **missed** |

The EPYC's ratios are worse than those above. It was another machine, and I did not time the earlier commit on it, so a regression is not ruled out there. The Xeon's are as before.

New profiles found no large cost left in moving bytes. With AVX2, the scan takes 48% of roomy APPROX and k-means 13%, so those alone are about what the target allows. The staircase takes over 70% of EXACT.
On a dense job with values on scratch, like the full one, reading them from the page cache took under 2%.

| Try | Result |
|---|---|
| Sieving roomy too, though it probes only 11 lists | 16.1 to 14.4 with AVX2, and 9.4 to 9.6 with VNNI, once each. Dropped: results must not depend on the CPU, so it would be for all |
| Writing a slot from its spare copy, and not zeroing a frame before it is filled | Not built. By tight's profile, each would gain 1% at most |
| No bundles of queries under `--force-scratch` | Not built. It is 2% of tight, but no unforced job of that size bundles, and the tests need them |
