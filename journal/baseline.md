# Baseline

Commit `271e27d`, "Test joins, their options and the memory bound against a brute force", is the first
version that did the whole job: Parquet in, tiles scored on workers, lists merged by query, one atomic commit,
checked against a brute force in one process and on a cluster. Later versions are timed against it.

It already had the int8 filter over centred cells, but no pruning and no tuning of the probes path.
