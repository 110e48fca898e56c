# Pricing the search

`explain` gave the full job 16 minutes on 600 one-core workers, where a rehearsal projected 8. Its errors also chose layouts: with a slow store, the large job took two copies.

| Cost | Was | Is | From |
|---|---|---|---|
| A centroid, for a query | 8 pairs | 2.5 | 2.9 ns among 47,442 lists of 256 dims |
| A sieved pair | 1 | 0.35, and 1,500 for each neighbour | An estimate, held against two joins below |
| The sample | Every query meets every row | Only the held-out ones do | 1.5 core-seconds, where 4 were charged |
| Bytes shipped | Floats | Packed floats, and sketches | Their sizes |

Single runs on a busy Xeon, but for the last. Seconds are those of scoring.

| Job | Measured | Was | Is |
|---|---|---|---|
| 320k x 4M x 256, generated, 4 threads | 3.6 | 6.7 | 4.9 |
| The same in six clusters | 35 | 6.7 | 4.9 |
| 350k x 2M text embeddings | 12.5 | 7.5 | 5.4 |
| The large job on 285 machines | 11 | 15 | 8.6 |

**The middle rows got worse.** They probe 239 and 158 lists, where the model assumes clear clusters, and the old overcharges hid some of that. With their true pairs, its arithmetic gives about 31 and 25 s.
The full job is now predicted to take 468 s, which is not measured. A shipped byte still costs what it does in a tunnel, about nine times its price on one machine.
