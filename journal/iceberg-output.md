# Iceberg as an output: the job offers, and the client commits (overruled in part by [the verdict](verdict.md))

The offer is now the job's verdict, and only Python deletes its parts.

## The problem

Teams that keep their tables in Iceberg had to copy each result through one Python process. A commit to Iceberg goes through a catalog, of which
there are many kinds, and no C++ library for them builds with our Arrow. So PyIceberg must commit, in a client that may die, or may not be there when
the job ends. The promises of a Delta output had to survive that: one whole commit for each job, in the order of turns, and no needed file deleted.

## The design

Workers write parts with the table's field ids. The engine's `Publish` stores an **offer** with put-if-absent: the parts, their columns and the
job's turn. A withdrawal competes for the same name. Python then repeats one step: load the table; stop if a snapshot names the job, or if the table's
turn is later; otherwise commit on exactly that snapshot. It trusts no reply, so a lost reply, a conflict and a second waiter are one case.

## How to commit

Measured with PyIceberg 0.12 and its SQL catalog, on three cores of a busy machine. Each commit replaces 2,500 parts by 2,500, about the full job's number.

| Option | Seconds | Finding |
|---|---|---|
| `delete` and `add_files` in one transaction | 4.4 to 4.6 | It reads every footer, and leaves an empty snapshot in the history |
| `update_snapshot().overwrite()` with the offer's sizes | 0.95 on the second night, 3.2 on the twelfth | It keeps each night's manifest of deleted files for ever |
| **PyIceberg's manifest writers and `commit_table`** | **0.45 to 0.47** | Two manifests, on any night |

The second was the first guess, and the shortest. It also tries again by itself after a conflict. On a table with snapshot isolation, two racing first
commits then left **both** results in the table. Those two options were only scripts, and never part of the product.

| Parts | Store | The commit | The whole join | The same join to Delta |
|---|---|---|---|---|
| 40 | Files | 0.03 to 0.18 s | 0.8 to 1.0 s | 0.7 to 0.8 s |
| 2,500 | Files | 0.45 to 0.47 s | 3.5 to 5.1 s | 3.9 to 4.7 s |
| 2,500 | MinIO | 0.66 to 0.98 s | 6.1 to 7.6 s | 5.9 to 7.0 s |
| 10,000 | Files | 1.5 to 1.7 s | 11.9 to 16.3 s | 9.8 to 12.7 s |

Each is three alternating runs that replace a result of 6.4 million rows. Since no footer is read, the manifests have no bounds but the partition's.

## What else was weighed

These were rejected by reasoning, and not built.

- **A hidden Delta table that Python mirrors** needs almost no new code in the engine. But each format's clean-up would delete files that the other needs, and a
  job that nobody commits would supersede one that somebody waits for. So an offer supersedes nothing, and only the catalog does.
- **The turn in the snapshot's summary** is lost when that snapshot expires, which for an old partition is soon. It is a table property, set in the same commit.
- **A marker that says "committed"**, by which unmarked files could go, fails if the client dies before writing it, or a removal of orphan files takes it.
  So Python deletes a file only if its turn has passed and no snapshot has it. The engine deletes a job's parts only if its ending says that it failed.
  A first version went by a probe without an offer, which a late write of the probe could have faked.
- **A table's name as `out`** would need a location and field ids before the table exists. A table with no columns has both, and takes one line of PyIceberg.
  The job numbers new columns, and the commit refuses them if somebody has taken those ids meanwhile.

## Other readers and catalogs

These were tried once, outside the tests.

- Spark 3.5.10 with Iceberg 1.9.2 read three commits to two partitions, with nested and decimal columns, and its neighbours equalled brute force. It then wrote position
  deletes, rewrote the manifests and expired the snapshots. The next job replaced its partition rightly. polars counted the same rows.
- SeaweedFS's REST catalog took three commits to a table that began with no columns. Its table buckets refuse the job's probe, since they allow only Iceberg's own kinds of file. So
  `write.data.path` named an ordinary bucket. They also refused our first, unusual names for manifests. Other managed buckets may do the same.
