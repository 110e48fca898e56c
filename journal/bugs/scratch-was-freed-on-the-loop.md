# A worker freed its scratch on the thread that sends its heartbeats

**Found by** an independent test of disk faults.

**How it showed.** With 20 ms for each hole in a scratch file, sound workers were lost 3 to 7 times as the next job began.

**Cause.** A file gave back its room, 2 MiB at a time, on whichever thread dropped it. That was mostly the loop.

**Fix.** One other thread does it. A writer first gives back one waiting cell for each that it takes, so the room does not pile up.

**Test.** `test_the_thread_that_sends_heartbeats_frees_no_scratch`, `Scratch.RoomThatWaitsToBeGivenBackDoesNotPileUp`.

**Cost.** One thread for each worker with scratch.
