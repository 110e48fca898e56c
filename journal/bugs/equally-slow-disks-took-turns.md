# With equally slow scratch disks, the workers took turns at sitting out

**Found by** the project's own records (`../bad-scratch.md`), and the simulator's seed 45806.

**How it showed.** Sound workers were named, and their work was done again on disks as slow. In that seed one slow disk held a job for 39 s.

**Cause.** Each worker judged its disk alone, and reported it as trouble with the store. So it sat out late, on evidence about the store. One idle moment also cleared a disk's whole lag.

**Fix.** A worker reports its disk's longest stall, and the leader compares. A disk that is 5 s behind sits out only if two thirds of the workers have stalls under a quarter
of its own. So a stuck disk among slow ones is still found. Idle moments wear the lag down. The status names a slow disk either way.

**Tests.** `test_no_worker_sits_out_when_all_have_equally_slow_scratch` and `CrewTest.ASlowScratchIsAWorkersOwnOnlyIfTheOthersAreFarQuicker`.
The simulator now gives a stuck disk 10 s to be named, where it gave 25.

**Cost.** None on the path of rows.
