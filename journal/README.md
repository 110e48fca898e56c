# The journal

Each entry records one design decision: the problem, every option that was tried with its figures, and the choice. An entry describes its own day,
so a later one may overrule it. [Architecture](../ARCHITECTURE.md) describes what is built now. [bugs/](bugs) has the bugs that taught something.

## The starting point

- [What limits scanns, and what follows for us](scanns.md)
- [Baseline](baseline.md)
- [Making the peers hard to beat](peers.md)

## The exact kernel

- [The kernel's filter: what to multiply, and in which integers](kernel-filter.md)
- [The kernel's floors: how few float64 scores can a query get away with?](kernel-floors.md)
- [The staircase: multiplying less by sharing a proof among near queries](kernel-staircase.md)
- [The kernel's cliffs: data that sends most pairs to the float64 score](kernel-cliffs.md)
- [Small jobs with large results](kernel-small-jobs.md)
- [Around the kernel: fewer copies of queries, and fewer bytes of result](around-the-kernel.md)
- [Vetting excluded rows](exclusions.md)
- [Conditions on pairs](conditions.md)
- [One row for each group](groups.md)

## Approximate search

- [APPROX: how lists are made](approx-lists.md)
- [Training the lists as a tree of tasks](training.md)
- [APPROX: which lists a query probes](approx-probing.md)
- [APPROX: a second round for the queries that need it](approx-second-round.md)
- [APPROX: a sieve of signs](approx-sieve.md)
- [APPROX: counting signs by bit planes](approx-bit-planes.md)
- [APPROX: a second list for each row](approx-spilling.md)
- [APPROX on one machine: where the time goes, and what it took to get a tenth back](approx-one-machine.md)
- [The index: stored by runs of lists](index.md)
- [An index that is true, quick to refresh, and opened without footers](index-refresh.md)
- [APPROX: queries with no usable rows around them](approx-strays.md)
- [APPROX: routing among many lists](approx-landmarks.md)
- [APPROX: lists long enough to sieve](approx-sieved-sizes.md)
- [APPROX: inner rows first, and cheaper suspects](approx-inner-rows.md)
- [APPROX: centroids in bytes, and what fewer pairs are worth](approx-bytes.md)

## Tables and the store

- [The store: what pins a file, and how S3 is called](store.md)
- [Reading tables: our own page cursor, and seek points in the snapshot](reading-tables.md)
- [Filters, and pinning tables of many files](filters.md)
- [Writing Parquet: Snappy for ids, raw pages for vectors, and no second encoding](writing-parquet.md)
- [A Delta log of our own: job tags, checkpoints and clean-up](delta-log.md)
- [An output over many nights, and checks in parts](many-nights.md)
- [The Python package runs the program](python.md)
- [Vectors as they are stored](packed-vectors.md)
- [Checksums: a chain from the footer to each page](checksums.md)
- [Requests to S3: read through a lone file, and give a range one request for each column](store-requests.md)
- [Slow downloads and large uploads on S3](s3-transfers.md)
- [Where Amazon's S3 differs from MinIO](amazon-s3.md)

## Memory and scratch

- [Keeping freed memory inside --memory](allocators.md)
- [Scratch: one path at any size](scratch.md)
- [Passes in one process](passes.md)
- [`--memory` was not checked under a real limit](memory-under-a-real-limit.md)

## Spreading the work

- [How the work is spread](distribution.md)
- [The exchange: whole lists in each stripe](exchange.md)
- [An exact join's queries: parcels, sketches and far stripes](parcels-and-sketches.md)
- [The transport: one-way frames over TLS with pre-shared keys](transport.md)
- [The cost of moving a byte](moving-bytes.md)
- [Large fleets, and a store that cannot keep up](large-fleets.md)
- [Scoring from scratch, and hundreds of uneven machines](scoring-at-scale.md)
- [What only the full job shows](full-job.md)
- [Filling stripes while the base is read](filling-stripes.md)
- [The large job after the new exchange](large-job.md)
- [The full job on 600 machines](full-run.md)
- [An index that stays on the workers' disks](index-cache.md)
- [Workers borrowed from Spark and Ray](borrowed-workers.md)

## The leader

- [A control plane for one core](control-plane.md)
- [Admission by the fleet](admission.md)
- [Does a busy store starve an admission?](admission-on-a-failing-store.md)
- [From the submit to the lists](job-start.md)
- [The timeline, and the time left](time-left.md)
- [Accept a job first, and plan it later](accept-then-plan.md)
- [Jobs side by side](jobs-side-by-side.md)
- [How often the leader writes its record](resting-leader.md)

## Faults

- [A worker that is bad, not dead](bad-workers.md)
- [Scratch that fails](bad-scratch.md)
- [A coordinator that is bad, not dead](coordinator-faults.md)
- [A job that is planned again among bad workers may fail](replanned-among-bad-workers.md)
- [A job among uneven workers may wait after one loss](small-workers-count-as-lost.md)
- [Every call to the store ends](store-deadline.md)
- [One model of health](health-model.md)
- [Keeping finished work](keeping-finished-work.md)
- [Pricing the search](pricing.md)
- [No step waits for one worker](waiting-for-one-worker.md)
- [Scoring while workers are lost](scoring-through-losses.md)

## Checking the promises

- [The simulator, and what it found](simulator.md)
- [Checking the promises on real processes](promise-check.md)
- [What the judges excuse](excuses-of-the-judges.md)
- [Planting the worst bugs again](planting-the-worst-bugs-again.md)
- [What the fixes cost together](cost-of-the-fixes.md)
- [Verifying the full job](verify-at-scale.md)
