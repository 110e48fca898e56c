# Workers borrowed from Spark and Ray

**Problem.** Most teams have a scheduler and no standing cluster. A first, plain launcher for Spark
left its workers running after a cancel, until the context stopped.

**Design.** A task gets a ticket, and calls the caller with it over TLS. It receives the keys and its arguments, and a
shell beside the node kills the node when that connection closes. The caller has a thread for each node, which launches
another when the last has ended. The coordinator is kept the same way, on a reserved port. So a launcher supplies only
"run this on some machine", "cancel", and the task's size.

| Option | Why not (reasoned, unless it says otherwise) |
|---|---|
| Keys in the task's closure | Spark may write a closure to disk, and neither scheduler encrypts by default. A spent ticket is worth nothing |
| Keys in an anonymous file | Tried: conda's Python has no `os.memfd_create`. A pipe is simpler too |
| Leave the ending to the scheduler | A notebook's JVM outlives its Python, and a cancel reaches the task but not its child |
| The scheduler's own retries | Spark ends a whole job at one task's fourth failure. Now its retry finds the ticket spent, and returns at once |
| `spark.executor.pyspark.memory` as the size | It limits address space, not memory. A small join did run under 1 GiB of it |

**What the trials found.**

- With the caller killed in a `join`, the nodes were gone in 0.5 s, even beside a forked child. But the client was still
  there 10 s later, trying to cancel on a dead cluster. A borrowed cluster's clients are now killed with the caller.
- Slurm with `proctrack/linuxproc` left the batch script's loops and the coordinator running. The script now ends them.
- Ray 2.61 asks metadata addresses from its usage module unless `~/ray_bootstrap_config.yaml` exists, and about a TPU
  if it finds one. The tests prevent both. Under `strace`, every `bind` and `connect` over IP was on loopback.

**Cost.** Two workers of two threads, four runs each, on four cores of a busy machine, with the scheduler's executors up:

| Seconds | An empty job of the scheduler | Entering the block | Leaving it | A small join | The same on a standing cluster |
|---|---|---|---|---|---|
| Spark 4.3 | 0.12 to 0.48 | 0.36 to 0.56 | 0.05 to 0.11 | 0.12 to 0.17 | 0.11 to 0.15 |
| Ray 2.61 | 0.01 | 0.22 to 0.71 | 0.02 to 0.10 | 0.12 to 0.18 | 0.11 to 0.17 |

The task's code is in `nearjoin_engine`, so that it starts without importing Arrow. The caller has two threads for each
node; more than three workers were not tried.
