# Baseline

Commit `271e27d`, "Test joins, their options and the memory bound against a brute force", is the first
version that did the whole job: Parquet in, tiles scored on workers, lists merged by query, one atomic commit,
checked against a brute force in one process and on a cluster. Later versions are timed against it.

It already had the int8 filter, centred cells and pruning by a prefix, because the kernel was built and tuned on its own
before the job around it ran. So the gain over it is small; the kernel's own steps are in
[kernel-filter.md](kernel-filter.md).

Whole processes on 32 virtual CPUs (Zen 3, AVX2), alternately, three runs each, in seconds:

| Set | `271e27d` | `5f93a47` | Gain |
|---|---|---|---|
| 320k x 4M x 64 | 15.12, 14.68, 14.54 | 14.31, 13.80, 13.22 | 1.06x |
| 80k x 1M x 256 | 4.49, 4.19, 4.03 | 3.57, 3.53, 3.42 | 1.19x |

Times fell with each repeat and the new commit always ran second, so the first gain is weak evidence.
