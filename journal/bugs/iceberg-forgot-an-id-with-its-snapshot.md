# An Iceberg table forgot an id with its snapshot

**Found by** independent tests of retries and upgrades.

| How it showed | Cause |
|---|---|
| A retry without records committed again, over a later result, once the job's snapshot had expired | Only the snapshot had the job's options |
| So did one with the snapshot, if 0.4.0 had committed it from a table in memory | Options without a digest were compared whole, with the folder of each call's copies |
| After a rename and an expiry, a committed job was called cancelled | Only a file under the table's old name remembered it |

**Fix.** The commit of a job with an id sets the property `nearjoin.run.<run-id>`, with a hash of its options and its inputs'
fingerprints. It also sets those that an earlier release's snapshots lack. Python makes that hash for old and new jobs
alike, so the offer's own digest is gone. The hash has the table's UUID, since a table may be made with another's properties.

| Option | Why not |
|---|---|
| The files in `_commits/`, which name each run already | They lack the options, so every reuse of an id would be refused. They also go with the data path and the name |
| One property for all ids | Catalogs limit the length of a value |

**Tests.** The last four in `tests/python/test_iceberg_retries.py`, and
`test_a_job_whose_snapshot_has_expired_stays_committed_after_a_change`.

**Cost.** The table's metadata grows by about 140 bytes for each job with an id, which on a cluster is every job.

**What no fix can reach.** A job of 0.4.0 whose snapshot expired before this version's first commit has left no trace in the table.
