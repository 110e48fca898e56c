# An approximate join took twice `--memory`

**Found by** an independent test of `--memory`.

**How it showed.** With vectors of 8,192 doubles, with many queries that had to meet all of a large key, or with 18,000
probes.

**Cause.** The calibration copied its sample several times, and no plan counted even one copy. A stripe listed all of a
key's lists for all of a tile's queries. The stripes were weighed by all the sample's probes at once.

**Fix.** All three go in pieces: 4 MiB of vectors, or the probes that the plan has room for. The plan counts the sample.

**Test.** `test_a_calibration_with_long_vectors` and the two after it, in `tests/e2e/memory/test_memory_of_approx.py`.

**Cost.** Each trial of a rule copies the sample's vectors once.
