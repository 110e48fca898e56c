# Filling stripes while the base is read

## A question for real machines

Does the exchange end with the reading when each worker has the full job's share, and where does the rest of the job's time go?

One machine cannot tell. A worker's share is 2.8 GB, and is written to its disk twice, beside 4 GiB of memory. Here the page cache holds everything, and
the disk has room for three such shares. Loopback is also ten times cheaper for each byte than those machines' network. The smallest fleet with that share,
that density and that pace of the store is the rehearsal's: 12M x 150M x 256 in 410 clusters, on 60 workers, with MinIO on 24.
