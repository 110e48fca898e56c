# A retry in another container lost its command's turn (overruled in part by [who a job is](../who-a-job-is.md))

**Found by** an independent test of [an earlier fix](retry-by-another-user.md), which caused it.

**How it showed.** The retry replaced a later job's result, if it shared a home with its waiting command but not a network.

**Cause.** An abstract socket had replaced the locked file, and only its own network namespace sees such a socket.

**Fix.** A waiting command has both, under one signed name. The signature includes the boot's id, since machines may share a home.

**Test.** `test_a_command_in_another_network_keeps_its_turn`.

**Cost.** One small local file during a submit.
