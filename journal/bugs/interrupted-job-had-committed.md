# Ctrl-C told of an interruption, and the job committed

**Found by** an independent test of the clients.

**How it showed.** A job without a cluster exited 130 after its commit, in 20 of 20 runs. From Python, one Ctrl-C during a takeover raised `KeyboardInterrupt`, and the job then committed.

**Cause.** The command never asked how the local job stood. Under a parent, the terminal's SIGINT and the parent's SIGTERM counted as two Ctrl-Cs, and the second means to leave without cancelling.

**Fix.** The command halts its coordinator, which then begins no commit, and sees one that has begun to its end. Merely asking would race with the commit's start. Under a parent only the first interruption counts.

**Test.** `test_ctrl_c_after_the_commit_reports_the_commit`, `test_a_ctrl_c_that_the_parent_passes_on_counts_once`.

**Cost.** Ctrl-C during a commit waits for it. A second one leaves at once, and says that the job may have committed.

A checker of clients' records then found that Python said nothing when the cancel could not reach the cluster. It now warns
that the job may still commit. The test is `test_a_ctrl_c_that_cannot_reach_the_cluster_says_so`.
