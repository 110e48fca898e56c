# Workers followed orders that they had no room for

**Found by** the simulator, once it checked each worker's room.

**How it showed.** A worker with 1,095 MiB began a task of a plan that needed 1,245 MiB. The leader took it off the job at its next heartbeat.
Another, which was full, read one more range for a leader that had just heard a late heartbeat of it.

**Cause.** Orders went to an address, and a new process followed those that were meant for the one before it. And only the leader counted a worker's products.

**Fix.** Orders for a job name the process that the leader last heard, and any other ignores them. A worker counts its own products, and declines a task
that has no room. The leader then leases it again.

**Test.** The simulator's `workers-shrink`, with its check of each worker's room, and `SchedulerTest.ATaskThatAFullWorkerDeclinesGoesToAnother`.

**Cost.** Ten bytes in each order.
