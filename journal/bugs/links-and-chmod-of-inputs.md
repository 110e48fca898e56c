# A hard link or a `chmod` counted as a change of the file

**Found by** a reading of the documented limits, and shown by an independent test of backups.

**Cause.** The change time is the only stamp that a writer cannot set back, and links and permissions move it too.

| How it showed | State |
|---|---|
| An index was called stale | Fixed. Where only a change time differs, the join reads the base and trains its own lists, so its rows are right whichever happened |
| A backup of an index failed a queued refresh | Fixed. An index's own files have names that are never written twice, so their change times are not pinned |
| An accepted job fails if that happens to its input | [Fixed for a job that waits](link-failed-a-waiting-job.md), and otherwise open |

**What was tried for the last.** The job must tell a new link from new content under the old size and time.

| Idea | Why not |
|---|---|
| Forgive a change time if the mode, owner or number of links differs too | `cp -p` over a file can change its content and its mode at once, and the job would then mix two versions |
| Compare the inode or the birth time | `cp -p` keeps both, and they differ between the machines of a share |
| Compare a checksum | It would have to be taken at admission, which reads every input twice and delays the answer to a submit by as long |
| The same, only for small inputs | Tests would pass, and real nights would fail as before |
| Pin the inputs again when a queued job starts | It would answer from a file that was replaced after its acceptance, and a running job would still fail |

No rule on a file's status can do it. Take two equal files, and link each. Then `cp -p` other bytes of the same size and time over the second.
Both keep their inode, size, modification time, mode and owner, both have two links, and both change times have moved. So a rule that
lets the first pass lets the second pass. Only the earlier content tells them apart, and an accepted job has not read it yet.

So the job fails and names the file, which costs a rerun and never a row. `fbaab8e` fails it too. 0.2.0 did not, and missed the second case.

**Tests.** `test_a_link_or_a_chmod_leaves_an_index_usable` and `test_hard_links_to_an_index_fail_no_queued_job`.
`test_another_file_of_the_same_size_and_time_is_noticed` now asks for the new file's rows through the index, where it asked
for a refusal. The open part is in `tests/known_issues`, and `ALinkOrAChmodExcusesNoWrite` holds any fix to the second case.

**Cost.** Until its next refresh, such an index saves nothing.
