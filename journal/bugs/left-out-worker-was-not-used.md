# A job hung for one bad worker in four, beside one that its plan left out

**Found by** the simulator, once it drew uneven workers: 6 of 1,200 seeds of `uneven-workers`.

**How it showed.** One worker of four was too small for the plan, which needed all of the other three. One of those then lost the store, or its
links to its peers. The job never ended, although the three sound workers could have run it.

**Cause.** Workers in trouble were waited for unless over a quarter were left out. And nobody was suspended for broken links
if the plan needed everyone, so the sound workers that waited for the bad one looked just as bad.

**Fix.** The job is also planned again if some workers are left out and three quarters are sound. The workers that are left out
count as replacements for a suspended one. A worker that waits only for suspended peers is sound.

Planning again whenever one is left out was rejected: while the inputs are down for all, it would make a plan for that worker alone.

**Tests.** `UnevenCrewTest`, and the simulator's `uneven-workers`.

**Cost.** None for equal workers.
