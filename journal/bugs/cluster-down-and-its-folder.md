# `cluster down` killed another folder's cluster, or left nodes

**Found by** an independent test of the operator's tools.

**How it showed.** On a copy of a running cluster's folder, it killed the original's nodes. After two `cluster up` at
once, it left one set of nodes. Run by root on a user's cluster, it stopped nothing and exited 0.

**Causes.** Nothing checked whose folder the recorded commands name. Nothing kept a second start out between the check
for running nodes and the writing of `cluster.json`. Only the caller's own processes were searched.

**Fix.** A folder is a copy if the one that the commands name is another, and still describes that cluster. `down`
refuses to stop nodes through a copy, and `up` gives the copy a cluster of its own. Both lock the folder. The search also
covers the processes of root and of the owner of `cluster.json`, and a node that may not be killed is an error. Since root
now acts on a user's file, its commands must be those of nodes.

**Test.** `tests/e2e/cluster/test_local_cluster.py`. Without the fix, only its tests of a moved or linked folder pass.

**Cost.** `cluster down` waits for a `cluster up` that is under way in its folder.
