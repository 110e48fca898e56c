# After a change of leader, a job waited for ever for a worker that was cut off

**Found by** a search of 100,000 simulator seeds (81258 and 87082, at 88da9d8).

**How it showed.** One worker reached the coordinators, but no other worker. Nobody sat out, and the job never ended.

**Cause.** A worker chose the peers to ping only when orders came, from the routes that it had then. A new leader's first orders came before its routes, so there were none to choose, and orders that stay the same are not sent again. The worker never said how many peers were silent, which counts as none. So the leader blamed each of its peers, found that too many to be true, and suspended nobody.

**Fix.** While a check is ordered and has no peers, the worker chooses them at each tick.

**Test.** `ChecksItsLinksAlsoIfTheRoutesComeAfterTheOrder`. Both seeds pass.

**Cost.** None.
