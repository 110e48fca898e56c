# Python's temporary folders leaked rows, or went too soon

**Found by** an independent test of the launchers.

**How it showed.** Other users could read copies. On S3 they were unencrypted, and outlived a kill. `TMOUT` fired the guards. The list of
skipped rows went with the cluster. A relative `state` moved with `chdir`, the default one broke a served table, and `s3a://` failed.

**Cause.** The folder took its parent's mode, Arrow's client cannot ask for encryption, and bash's `read` times out.

**Fix.** Only a cluster's folder opens, to the parent's group. The program uploads and removes copies, under a guard. Guards unset
`TMOUT`. A reported list is spared. The state is absolute, and by default hidden.

**Test.** `test_lifetimes.py`, `test_copies_in_a_public_folder_are_not_public`, `test_a_copy_asks_for_encryption`,
`test_copies_go_when_python_is_killed`.

**Cost.** Copies reach S3 through a pipe. Not timed.
