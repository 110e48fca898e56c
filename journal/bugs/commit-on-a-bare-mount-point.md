# A cluster committed a job on a bare mount point

**Found by** an independent test of lost shares.

**How it showed.** All nodes of one machine lost the output's share. The next job made a new table on their own disk, and
exited with 0. So did its retry once the share was back, while readers saw the old rows.

**Cause.** The only proof was that workers saw the leader's marker, which holds on a bare folder that they share.

**Fix.** With each try, the client names the latest result that it sees, or else the nearest folder that is not empty
(`job/landmark`). A leader that lacks it writes nothing, asks the standbys, and says "try again". The leader's own history
could not decide this, since users delete outputs.

At first any name in that folder passed, and another tester showed that the workers of a running job fill the bare
mount point. So if the client sees files that no worker leaves, the leader must see some too. To demand the same names
would refuse a client whose `/tmp` or `/home` is merely another than the nodes', so a placeholder file still passes.
So does an empty folder, which may be the mount point of another share that has all of the client's files.

**Test.** `test_nodes_that_have_all_lost_the_share_accept_no_job`.

**Cost.** A few looks for each submit. A client whose own mount hangs loses 2 s, and names nothing. One that has other
files than the nodes at the output's path now exits with 4. If the client lacks the share too, nobody can tell.

**Open.** For a new output, the rule still takes a placeholder file, an empty folder, or another job's leftovers in a new folder for the share
(`tests/known_issues/test_unmounted_outputs.py`). Two stricter rules were tried. Each refused a leader that lacked only another share, or a client whose
own folder has the same name.

**No rule ends that and accepts every sound setup.** Take two fleets, in each of which the client finds `monday.parquet` in `/share`, and all nodes find one
placeholder there and see each other's writes.

| | The client's `/share` | The nodes' `/share` | The job must |
|---|---|---|---|
| A | The share | The bare mount point | Wait |
| B | A disk of its own | The share | Commit, since a client needs no access to the output |

Every call of every process has the same answer in both, also after a write by either side. They differ only in where the user will read. So a rule that
holds up A holds up B. `test_a_client_may_have_a_folder_of_its_own_at_the_shares_path` is B, and the open bug's test is A.

| Further evidence | Why it does not decide |
|---|---|
| Which folders are mounts, or on which device | A share is a plain folder on the machine that serves it, and a client's own disk may be a mount. A bare mount point may lie on one |
| A network's file system at the client, and a local one at the leader | So it is when the leader serves the share, or when a client with a home on NFS uses a cluster on one machine |
| The leader's history has an output that only the client sees | Users copy results to the same path at home, and delete them on the cluster. A new cluster has no history |

Only the user can tell them apart, by a mark in the share that every output must find. That would be a new duty for each installation.
