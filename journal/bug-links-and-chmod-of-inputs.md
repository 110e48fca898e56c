# A hard link or a `chmod` counted as a change of the file

**Found by** a reading of the documented limits, and shown by an independent test of backups.

**Cause.** The change time is the only stamp that a writer cannot set back, and links and permissions move it too.

| How it showed | State |
|---|---|
| An index was called stale | Fixed. Where only a change time differs, the join reads the base and trains its own lists, so its rows are right whichever happened |
| A backup of an index failed a queued refresh | Fixed. An index's own files have names that are never written twice, so their change times are not pinned |
| An accepted job fails if that happens to its input | Open |

**What was tried for the last.** The job must tell a new link from new content under the old size and time.

| Idea | Why not |
|---|---|
| Forgive a change time if the mode, owner or number of links differs too | `cp -p` over a file can change its content and its mode at once, and the job would then mix two versions |
| Compare the inode or the birth time | `cp -p` keeps both, and they differ between the machines of a share |
| Compare a checksum | It would have to be taken at admission, which reads every input twice and delays the answer to a submit by as long |

So the job fails and names the file, which costs a rerun and never a row.

**Tests.** `test_a_link_or_a_chmod_leaves_an_index_usable` and `test_hard_links_to_an_index_fail_no_queued_job`.
`test_another_file_of_the_same_size_and_time_is_noticed` now asks for the new file's rows through the index, where it asked
for a refusal. The open part is in `tests/known_issues`.

**Cost.** Until its next refresh, such an index saves nothing.
