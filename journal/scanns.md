# What limits scanns, and what follows for us

scanns (iheartradio/scanns, commit 1234d19) is the prior art for this job: a locality-sensitive hashing join on
Spark. Before designing anything we wanted its real bottleneck, since the usual story, "skewed buckets cause
all-pairs work and hot partitions", would have sent us to work on load balancing first.

## How it was measured

The unpatched library ran on Spark 2.4.6 in local mode, on 8 cores, with shuffle files in memory. The data was a
mixture of 1,000 Gaussians, five of which held 8% of the rows; one query for 12.5 base rows; k=20. Recall is against
a NumPy brute force on 4,000 queries. Each figure is one run on a shared machine (one job took 9.1 s and then 10.9 s),
and the profile shares come from thread dumps, so read them as rough. These runs were made while the project was
being planned; their driver is not in this repository.

| Base rows x dims, change from the defaults | Wall s | Base shuffled | Longest / median task | Recall, all / hot | Queries lost |
|---|---|---|---|---|---|
| 200k x 64 | 10.9 | 1.3 GB | 1.9 | 0.83 / 0.79 | 0 |
| 200k x 64, no skew | 10.5 | 1.3 GB | 1.6 | 0.83 | 0 |
| 200k x 64, 32 tables instead of 16 | 15.7 | 2.6 GB | 1.9 | 0.96 / 0.97 | 0 |
| 800k x 64 | 38.5 | 5.3 GB | 1.9 | 0.85 / 0.71 | 0 |
| 800k x 64, tight hot clusters | 55.3 | 5.3 GB | 4.1 | 0.83 / 0.51 | 0 |
| The same, with no bucket limit | 120.6 | 5.3 GB | 56 | 0.87 / 1.00 | 0 |
| 800k x 64, buckets as full as at our scale | 63.1 | 5.2 GB | 7.0 | 0.04 / 0.03 | 20% |
| 200k x 256, full buckets | 108.6 | 5.0 GB | 2.4 | 0.98 / 0.76 | 0 |

## What we found

**The usual story is wrong for the defaults.** Taking the skew out changed the time by less than the noise.

**It is bound by moving vectors.** Every hash table gets its own copy of every vector, as doubles: a 200k x 64 base,
51 MB as float32, becomes 1.3 GB of shuffle. Serialising, compressing and sorting took about 80% of the samples at
800k rows (a second profiler, with few samples, said 41%). Recall is bought with more tables, and so with more copies.

**Once buckets fill, it is bound by its scorer.** That works one pair at a time and recomputes both norms for each.
At 256 dims it managed 0.3 to 0.5 million pairs a core-second, and the dot product itself was 5% of the samples.

**Skew costs it answers, not time.** A bucket is cut off at 1,000 rows a side, silently. That is why tasks stay even,
and why hot queries lose half their neighbours. Without the cut the answers come back, and the longest task takes 56
times the median, because a bucket cannot be split. At the bucket sizes that 1.5B rows would give, a fifth of the
queries were missing from an output that reported success.

## What follows for us

| In scanns | In nearjoin |
|---|---|
| The base is shuffled once for each table | Base rows are loaded by their holders and stay put. Queries, the smaller side, travel. |
| Pairs are scored one by one | Blocks of queries meet blocks of rows as a matrix product, on values prepared once. |
| A hot bucket is cut off or stalls the job | Every stripe holds a share of every list, so a hot list is spread, and nothing is dropped. |
| Queries can vanish | Every query gets its rows, or the job fails. |
| Recall is whatever the knobs give | The user asks for a recall, and gets it measured, for the worst tenth too. |
| The default seed is the clock | Results are a function of the snapshot and the options alone. |

It also settled whom to race. Even Faiss's brute force scores about 80 million pairs a core-second at 256 dims, over a
hundred times scanns' scorer, so beating scanns would show nothing. The benchmarks use Faiss and ScaNN.
