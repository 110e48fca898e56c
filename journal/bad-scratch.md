# Scratch that fails

A disk that is full, gone or damaged throws, and its worker sits out like any other that meets a lasting error. That
needed no code of its own: 800 seeds of the simulator for each kind found nothing. A disk that is only slow throws
nothing, so a worker has to judge its own.

| Rule for "very slow" | What we saw |
|---|---|
| None | With one stuck disk, seed 5 of `scratch-slow` never ends. This is now a planted bug |
| Under 1 MiB/s while busy | It finds the stuck disk. But rescoring reads 4 KiB at a time, so it also condemns a sound disk of 150 seeks a second |
| The same, with each call counted as at least 64 KiB | Chosen. A disk must be under both 1 MiB and 16 calls a second |

Condemning sound disks is costly, because a fleet's disks are alike and its workers then take turns at sitting out. We
gave every worker of 150 seeds a disk that the rule condemns, and counted those that missed the simulator's time limit:

| Seconds for a call | With no rule | With the rule |
|---|---|---|
| 0.3 | 10 | 18 |
| 1 | 44 | 80 |

The leader now compares each disk with the others', which spares such a fleet (`bugs/equally-slow-disks-took-turns.md`).

Making a file counts as a call too, since a disk that hangs is likely to hang there first.
