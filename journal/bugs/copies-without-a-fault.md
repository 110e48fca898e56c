# Relief copied stripes in a sound and busy fleet

**Found by** a run on 120 machines, where the leader ordered 425 copies with no fault.

**Cause.** Each holder forecast its queue from its latest tiles, which differ a hundredfold. Any forecast well above the median got a copy, even while no worker was idle.

**Fix.** A copy follows only time that the others have really lost, once for each stripe and holder. See [the design](../pauses-and-hold-ups.md).

**Tests.** `AnUndisturbedTextJobOrdersAtMostOneCopyForTwoWorkers` in the simulator, and `hold_ups_test.cc`.

**Cost.** A holder with a third of a core costs the simulated text job 3% more than before.
