# A worker that restarted with less memory ran tasks that were too large for it

**Found by** the simulator, once it checked each worker's room.

**How it showed.** A worker with 1,095 MiB began a task of a plan that needed 1,245 MiB. The leader took it off the job at its next heartbeat.

**Cause.** Orders went to an address, and a new process followed those that were meant for the one before it.

**Fix.** Orders for a job name the process that the leader last heard, and any other ignores them.

**Test.** The simulator's `workers-shrink`, with its check of each worker's memory.

**Cost.** Ten bytes in each order.
