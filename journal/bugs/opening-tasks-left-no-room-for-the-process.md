# The tasks that open files left no room for the process

**Found by** an independent test of 252 workers.

**How it showed.** On a slow link, many workers passed `--memory 190M` while they opened 30,000 files.

**Cause.** The first workers to get the plan took as many tasks as they could, and each task unpacks the whole listing. Their number went by half of the
memory, with nothing set aside for the process itself.

**Fix.** The process's share comes off first.

**Test.** `OpeningTest.AWorkerWithRoomForOneTaskAtOnceGetsTasksForBothTables`. On 252 real workers, two jobs took 83 of them past the limit, up to 225 MiB. With
the fix, three jobs took none past 173 MiB.

**Cost.** Small workers open fewer files at once. Not timed.
