# A slow worker's stripes got no other copy

**Found by** the simulator's seed 48568, and by an independent review, which asked why `LossesCostLittleMoreThanTheirShare` had become a mean of eight seeds.

**How it showed.** In that seed a worker 64 times slower alone held two stripes, and the jobs took 368 s. Among 32 workers, one that was ten times slower cost more than one that was paused.

**Causes.**

- A stripe with one copy got a second only in free room, or in the place of a third copy. With every worker full, it got none.
- A straggler's copy counted as one of the two that were planned. So the stripe's other holder did all of its work, and set the pace of every block.
  The model of burdens did not find that bad enough, and the stripes were copied only at 168 s, when most workers were idle.

**Fix.** The copies of a worker at under a sixth of the mean speed no longer count, so its stripes are repaired as if it were lost. It keeps them, in case it recovers.
A lone stripe whose holder is far behind may take the place of another stripe's second copy.

**What failed.** Two slow workers must not pass one spare place to and fro. At first, no worker that had been relieved ever lost that help. But sound workers with
a short backlog then used up the spare places, and the seed failed as before. Now they lose it to a backlog that is twice their worst.

**Tests.** `Placement.TheCopiesOfAStragglerDoNotCountAmongThoseThatWerePlanned`, `AFullWorkerDropsASecondCopyToRelieveAnotherButAReliefOnlyForAFarWorseCase`, and the seed, which ends at 62 s.
`LossesCostLittleMoreThanTheirShare` holds seed 0 to its bounds again, and the mean of eight stays as a second test.

**Cost.** A stripe that gives up its second copy must be gathered anew if its holder is lost.
