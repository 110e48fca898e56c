# An earlier job replaced a later one

**Found by** independent tests of commits, and a checker of clients' records under faults. Two triggers were documented limits.

**How it showed.** Both jobs exited 0, and the output kept the earlier one's rows. Any of these was enough: a takeover or
a restart, a slow or failed request at admission, a table that was dropped and made again, an expired `txn`, a link in the
path of a `.parquet` file, two processes with one such file, or a wrong clock.

**Causes.** A job's time was the leader's clock at whichever try got through. It was compared only with versions after the
job's pin. A file's writers were ordered by claims in one cluster's records, under the text of its path.

**Options.**

| Option | Why not |
|---|---|
| Store a turn at the first request | No leader, or no store, is just the case that fails |
| The leader's clock, less the request's age | It mends retries and takeovers, but not two clocks |
| The store's clock alone | Amazon's stamps are whole seconds, so jobs in a row could swap places |

**Fix.** A job's place is the moment of its first request, by the clock of the output's store (`job/order`). Each request
carries its age, and the probe's stamp shows that clock, so any leader works out the same place and nothing has to be kept.

- The node's own clock counts where it agrees with the stamp, since it is finer. Where doubt remains, a job that is
  already there is the earlier. So is one whose time is yet to come.
- The client sends a submit only after a ping is answered. Otherwise its age grew stale in front of a paused leader.
- The place is compared with the last job in the table, whatever the pin. Its `txn` never expires.
- A `.parquet` file names its jobs in its footer, so the file is its own identity, and no two writes have the same bytes.
  The swap on a file system checks that the file is unchanged after it has removed its rivals' temporary files.

**Tests.** `tests/job/order_test.cc`, `tests/e2e/outputs/test_order.py`, `tests/store/replacing_test.cc`, and the simulator's
`submit-during-takeover`, which catches two planted forms of the bug. Each seed of the fault run ends with such jobs.

**Cost.** One more listing at admission. A tiny job on a table took 145, 140 and 167 ms against 165, 114 and 134 ms before,
and on one file 123, 136 and 135 ms against 122, 129 and 145 ms, on a busy machine and with the other fixes to commits.
A store with stamps of whole seconds is watched until its clock
moves, which takes up to 1.3 s a job. Jobs that are submitted closer together than one write to the store takes may count
in either order if the node's clock is wrong. A table's `txn` actions no longer expire.

The place rests on the rate of the clocks that measure the age. With simulated clients whose clocks ran up to 5% off, 2 of
3,000 seeds superseded a job by one that was submitted about 0.1 s before it, after waits of 9 and 22 s. Allowing for such
rates would let a job that waits an hour replace one that came minutes later, so simulated clients state ages that are off by up to
500 parts in a million, which is the most that NTP corrects. An independent check of that change chose the figure. No fix
can do without clocks: when no leader is up, nothing else tells a job that was accepted before a request from one that came after.
