# An output over many nights, and checks in parts (overruled in part by [accepting first](accept-then-plan.md))

A job's turn is now stored when it is accepted.

Times are from a 32-core AMD EPYC that other builds kept busy, with MinIO and nearjoin sharing six cores.

## Where the data files lie

They lay in `_data/`, which kept plain Parquet readers from mixing versions. But `VACUUM` skips that name, so rows that a
user had deleted stayed on disk. And a full `VACUUM` deleted the text file that makes pandas fail, after which pandas
read 0 rows.

| Option | Verdict |
|---|---|
| Protect the text file with a tombstone dated far ahead | Tried. deltalake 1.5.0 deletes it anyway |
| A file in the log that only plain readers choke on | Not built. `file_uris()` would hand it to those very readers |
| Name the folder `_change_data...`, which vacuums visit | Not built. It rests on a quirk, and pandas would still read 0 rows |
| `data/`, with the text file written again by every job | Kept |

The text file is then never older than the last replacement. So a `VACUUM` that deletes it also deletes every replaced
file, and what pandas finds is the true table. Companions and probes are not in the log, so they stay in `_data/`. The
cost is Delta's usual one: a `VACUUM` with too short a retention can delete a running job's files. Checkpoints must now
keep tombstones, too.

## Telling an empty input from a job with no matches

The number of queries is counted anyway. The base's is not, since kept stripes are never read again, and under
`--match-on` a query may meet no stripe. Counting on every path would touch all of them. But one match proves that the
base has a row, so only a result with none needs a look, and the leader then reads until the first row that passes. The
worst case, a filter that nothing meets and no statistics rule out, reads the filter's columns once more.

## A job's turn

A job that waited for workers took its time, and the output's version, when it was planned. Keeping only the first time
is not enough: the later job is in the pinned version by then, which counts as earlier whatever its clock. So both are
taken when the wait begins, and the client carries them to the next leader.

## Checks in parts

To check k rows for each of 120M queries, `verify` needs 48 bytes a query. Sharing the queries by hash would make every
part read the whole result. Sums of hashes need no shuffle: each part adds up its share of the result, and what its share
of the queries should give, and only the totals must agree. They cannot name the wrong query.

For the same reason a part of `verify` does not look for its sample in the whole result. It reports the sample's rows in
its share, and the best k in its share of the base, and `combine` judges.

| On one core, from a local disk | CPU time | Memory |
|---|---|---|
| `digest --queries` of 10M rows | 0.68 s | 82 MiB |
| `recall` of 10M rows against 200,000 | 0.64 s | 69 MiB |
| A part of `verify`: 128 queries against 262,144 rows of 256 dims | 2.2 s | 86 MiB |
| A part of `generate` at 1.5B x 256: 470 MB, to MinIO | 3.5 s | 213 MiB |

## 30,000 parts on MinIO

The first commit took 1.5 s, and one that replaced it 3.1 s. Each job's own clean-up took about 2 s. `clean` listed the
replaced version in 3.6 s, but deleting it took 45 s, as each page of 1,000 keys waited for the one before. Run
alternately on 30,000 copies of one object, it took 61 and 25 s so, and 23 and 15 s with eight pages at once.
