# A worker that returned was given a second share

**Found by** three independent tests: of the control plane, of a record of clients under faults, and of large fleets.

**How it showed.** Where scratch was tight, one pause and one later loss among four workers hung a job for good. So did the loss of the leader while the base was read.
Without scratch, pauses in turn took workers past `--memory`.

**Cause.** Rows that were read twice had two keepers. The leader counted only the first copy, since spares could otherwise use up the fleet's room, and it had no
way to have one dropped.

**Fix.** Every copy counts against its worker's room, and the orders name the spares, which the worker drops. So no worker holds more than the plan allows,
whatever made the second copy. If the first keeper is lost just as a spare is dropped, the rows are read again, as after any loss.

**Tests.** `TaskBoard.ASpareTakesUpRoomUntilItIsDropped`, and `test_a_loss_after_a_pause_fits_in_the_scratch_that_was_asked_for`.

**Cost.** None without faults. A spare no longer saves a read when its first keeper is lost later.
