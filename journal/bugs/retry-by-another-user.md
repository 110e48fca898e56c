# A retry by another user, or with other addresses, lost its command's turn (overruled in part by [who a job is](../who-a-job-is.md))

**Found by** an independent check of the order of jobs, and a review of [its first fix](retry-lost-the-first-commands-turn.md).

**How it showed.** The retry replaced a later job's result.

**Cause.** The waiting command's note lay in its user's home, under a hash of the addresses as they were spelt.

**Fix.** The command binds an abstract socket instead, whose name has its time. Any user can list those, and the kernel removes them, so the files
and locks are gone. The name is signed with the cluster's client key, which identifies the cluster and keeps others from forging a time.

**Test.** `test_so_has_one_with_another_home_and_another_name_for_the_cluster`.

**Cost.** A submit reads `/proc/net/unix`. Containers with their own networks counted as other machines, so [the files came back](retry-in-another-container.md).

**Remainder.** A retry on another machine, while no leader has heard the first command. A note in the store would not do, even for clients that
can reach it. A paused command and a killed one leave the same note, yet the retry must take the turn of the first and not of the second.
