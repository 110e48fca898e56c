# The journal

Each entry records one design decision: the problem, every option that was tried with its figures, and the choice. An entry describes its own day.
If a later one overrules it, its first line says so, and it has a † below. [Architecture](../ARCHITECTURE.md) describes what is built now.
The bugs that taught something are [listed by cause](bugs/README.md).

To understand the design, read [the prior art](scanns.md), [the kernel's filter](kernel-filter.md), [the exchange](exchange.md),
[scratch](scratch.md), [sweeps](sweeps.md), [the control plane](control-plane.md) and [the verdict](verdict.md), in that order.

EXACT is a join without `--approx`, and APPROX one with it. The *full job* is 120M x 1.5B x 256, the *large job* 6.4M x 80M x 256,
and the *test job* 4M x 50M x 64. A *fleet* is the workers that a job is planned for. Older entries have older words:

| In the journal | In the code today |
|---|---|
| Finding; parcel | Broadcast; tile batch |
| Stint; trail; shelf | Job runner; checkpointer; product store |
| A block's carry | Its saved answers |
| A job's probe | Its marker |
| An Iceberg offer | A proposal |
| The home of an index's run | Its cache owner |

## The starting point

- [What limits scanns, and what follows for us](scanns.md) (the prior art, a hashing join on Spark)
- [Baseline](baseline.md) (the first version that did the whole job)
- [Making the peers hard to beat](peers.md) (how Faiss and others were tuned, and the races against them)
- [The races for 0.4.0](races-for-0.4.md) (against the peers, also on 768 dims, and against 0.3.0 and the first version)

## The exact kernel

- [The kernel's filter: what to multiply, and in which integers](kernel-filter.md)
- [The kernel's floors: how few float64 scores can a query get away with?](kernel-floors.md)
- [The staircase: multiplying less by sharing a proof among near queries](kernel-staircase.md) †
- [The kernel's cliffs: data that sends most pairs to the float64 score](kernel-cliffs.md)
- [Far and near tiles: where most of a large exact join goes](far-tiles.md)
- [Small jobs with large results](kernel-small-jobs.md)
- [Around the kernel: fewer copies of queries, and fewer bytes of result](around-the-kernel.md) †
- [Vetting excluded rows](exclusions.md) † (`--exclude`, and the cost of each option)
- [Conditions on pairs](conditions.md) (`--where`)
- [Deduplication](dedup.md)
- [One row for each group](groups.md) (`--distinct-on`)

## Approximate search

- [APPROX: how lists are made](approx-lists.md) †
- [Training the lists as a tree of tasks](training.md) †
- [APPROX: which lists a query probes](approx-probing.md) †
- [APPROX: a second round for the queries that need it](approx-second-round.md)
- [APPROX: a sieve of signs](approx-sieve.md) †
- [APPROX: counting signs by bit planes](approx-bit-planes.md) †
- [APPROX: a second list for each row](approx-spilling.md) †
- [APPROX on one machine: where the time goes, and what it took to get a tenth back](approx-one-machine.md) †
- [APPROX: queries with no usable rows around them](approx-strays.md)
- [APPROX: routing among many lists](approx-landmarks.md) †
- [APPROX: lists long enough to sieve](approx-sieved-sizes.md)
- [APPROX: inner rows first, and cheaper suspects](approx-inner-rows.md) †
- [APPROX: centroids in bytes, and what fewer pairs are worth](approx-bytes.md) †
- [APPROX: shadows of centroids, and the price of a cache line](approx-shadows.md) †
- [APPROX: spilling on clusters, and a check of every cell](approx-checked.md)
- [APPROX: when matches are rare](approx-rare-matches.md)
- [APPROX: never missing a copy](approx-copies.md)
- [APPROX: the sieve's roofline, and what made a visit cheaper](approx-entering-lists.md)
- [APPROX: zones of lists](approx-zones.md) †
- [APPROX on text, and at the full size](text-at-full-size.md)
- [Blocks with thousands of tiles](thousands-of-tiles.md) †
- [Cheaper tiles](cheaper-tiles.md) (the inbox, the allocator, and the price of a visit)
- [APPROX: a dense tile on local axes lost to the sieve](dense-tile.md)
- [APPROX: the rule from a quarter](rule-from-a-quarter.md) †
- [Generated data that is like text embeddings](text-like-data.md)

## Indexes

- [The index: stored by runs of lists](index.md) †
- [An index that is true, quick to refresh, and opened without footers](index-refresh.md) †
- [An index that stays on the workers' disks](index-cache.md) † (`--cache`)
- [Small batches: stored codes with a proven bound](small-batches.md), and narrower filters
- [A night that costs only what changed](later-nights.md) (`--deletion-vectors`)
- [Stripes that load without the store](loading-without-the-store.md), and a refresh that opens only new files

## Tables

- [Reading tables: our own page cursor, and seek points in the snapshot](reading-tables.md)
- [Filters, and pinning tables of many files](filters.md)
- [Writing Parquet: Snappy for ids, raw pages for vectors, and no second encoding](writing-parquet.md)
- [A Delta log of our own: job tags, checkpoints and clean-up](delta-log.md) †
- [Iceberg as an input: the client plans, and the request carries the files](iceberg-input.md)
- [Iceberg as an output: the job offers, and the client commits](iceberg-output.md) †
- [An output over many nights, and checks in parts](many-nights.md) †
- [Vectors as they are stored](packed-vectors.md) (`--vector-type`)
- [Fields of structs, and IN a list](fields-and-lists.md)
- [One table of marks for managed folders](managed-folders.md) †
- [What files alone can tell of a table](what-files-alone-can-tell.md)
- [Checksums: a chain from the footer to each page](checksums.md)

## Endings, and the checks of saved work

- [One verdict ends each job](verdict.md) †
- [A job is known by its output and its first try](who-a-job-is.md)
- [One ending for tables and files](one-ending.md)
- [What proves each deletion and each ending](deletions-and-endings.md) †
- [Checking saved work by its content](saved-work.md)
- [Holding an index to its base's rows](index-row-sums.md)
- [What the checks cost](cost-of-the-checks.md)

## The store

- [The store: what pins a file, and how S3 is called](store.md) †
- [Requests to S3: read through a lone file, and give a range one request for each column](store-requests.md)
- [Slow downloads and large uploads on S3](s3-transfers.md)
- [Where Amazon's S3 differs from MinIO](amazon-s3.md)
- [Every call to the store ends](store-deadline.md)
- [One slow shard: wait for it, and ask nothing twice](slow-shard.md)
- [One identity for a job](one-identity.md) † (who signs its requests, and one list of passing faults)

## Python and other schedulers

- [The Python package runs the program](python.md) †
- [What Python deletes, and which endings it tells](python-deletions-and-endings.md)
- [Workers borrowed from Spark and Ray](borrowed-workers.md)

## Memory and scratch

- [Keeping freed memory inside --memory](allocators.md)
- [Scratch: one path at any size](scratch.md) †
- [Values on scratch: inner rows in spare memory](spare-memory.md) †
- [Passes in one process](passes.md)
- [`--memory` was not checked under a real limit](memory-under-a-real-limit.md)

## Spreading the work

- [How the work is spread](distribution.md) † (the design of release 0.1.0)
- [The exchange: whole lists in each stripe](exchange.md) †
- [An exact join's queries: parcels, sketches and far stripes](parcels-and-sketches.md)
- [The transport: one-way frames over TLS with pre-shared keys](transport.md) †
- [The cost of moving a byte](moving-bytes.md)
- [Fewer bytes and messages, and the last passes over a row](fewer-bytes.md)
- [The bytes of the clustered job](bytes-of-the-clustered-job.md)
- [Filling stripes while the base is read](filling-stripes.md) †
- [The data path: change it in place, or build a second one?](data-path.md) †
- [Dealing stripes from samples](deal-from-samples.md)
- [Stripes as logs, and sweeps over them](sweeps.md)
- [The order of work at a holder](order-of-work.md) (what workers waited for, and turns in place of ranks)
- [A tenth of the text job](tenth-of-the-text-job.md) (on 120 machines, before and after)
- [What the new data path does not replace](what-stays.md)
- [Inboxes: the queries travel while the base is read](inboxes.md) †
- [Streaming past a small table](small-tables.md) †
- [Loose thresholds, cheaper streams and shorter scratch](cheaper-streams.md)
- [Paying for matches, and `-k all`](every-match.md) †
- [Blocks that pass their bounds](crowded-blocks.md)
- [Pricing the search](pricing.md) (the cost model behind `explain` and the choice of a plan)

## Jobs on real machines

- [Large fleets, and a store that cannot keep up](large-fleets.md) † (100 and 978 workers)
- [Scoring from scratch, and hundreds of uneven machines](scoring-at-scale.md) †
- [What only the full job shows](full-job.md) † (costs that a rehearsal at a tenth of the size hides)
- [The large job after the new exchange](large-job.md)
- [The full job on 600 machines](full-run.md) †
- [A tenth of the full job, on 60 machines](rehearsal.md)
- [The full job on the new data path](full-run-on-the-new-path.md) (where the time goes)
- [What a spare copy costs, and faults against 0.3.0](spare-copies.md)
- [The full job on text-like data, and EXACT at full size](full-run-on-text.md)

## The leader

- [A control plane for one core](control-plane.md) †
- [Admission by the fleet](admission.md) (workers open a job's files)
- [Does a busy store starve an admission?](admission-on-a-failing-store.md)
- [From the submit to the lists](job-start.md) (shortening a job's first seconds)
- [The timeline, and the time left](time-left.md)
- [Accept a job first, and plan it later](accept-then-plan.md)
- [Jobs side by side](jobs-side-by-side.md)
- [How often the leader writes its record](resting-leader.md)

## Faults

- [A worker that is bad, not dead](bad-workers.md) †
- [Scratch that fails](bad-scratch.md)
- [A coordinator that is bad, not dead](coordinator-faults.md) †
- [A job that is planned again among bad workers may fail](replanned-among-bad-workers.md)
- [A job among uneven workers may wait after one loss](small-workers-count-as-lost.md)
- [One model of health](health-model.md) (when a worker sits out)
- [Keeping finished work](keeping-finished-work.md) (what a new plan inherits)
- [No step waits for one worker](waiting-for-one-worker.md)
- [Scoring while workers are lost](scoring-through-losses.md) †
- [Workers that live for seconds](churn.md) (and every fault against the ideal)
- [One rule for further copies of stripes](relief.md)
- [Remedies that wait until they pay](pauses-and-hold-ups.md)

## Checking the promises

- [The simulator, and what it found](simulator.md)
- [A judge of commands](a-judge-of-commands.md)
- [The text job in the simulator, and what a job's effort is](simulated-text-job.md)
- [Checking the promises on real processes](promise-check.md)
- [Searching for wrong answers](searching-for-wrong-answers.md) (each shortcut with each option)
- [What the judges excuse](excuses-of-the-judges.md) (the allowances in the simulator and the fault test)
- [Planting the worst bugs again](planting-the-worst-bugs-again.md) (whether those two would catch them)
- [What the fixes cost together](cost-of-the-fixes.md)
- [The checks on eight cores](checks-on-eight-cores.md) (what each stage of CI costs)
- [Verifying the full job](verify-at-scale.md)
- [Leads that nobody has followed](open-leads.md)
