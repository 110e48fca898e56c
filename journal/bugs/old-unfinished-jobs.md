# An unfinished job of an earlier version kept what that version got wrong

**Found by** an independent test of upgrades.

**How it showed.** 0.2.0 accepted a job with a filter on folders of times. After the upgrade, the job committed rows that its filter rules out.

**Cause.** A job that is planned again keeps its snapshots, and 0.2.0 had chosen their files by comparing text.

**Fix.** Such a snapshot may also lack files, and a new listing cannot tell those from files that came later. So a job of 0.2.0 or earlier that has a filter now fails,
and says to submit it again. The generation is now 4, since fixes to the kernel and the readers change answers: no part that
`fbaab8e` wrote is taken over, no row of an index that it opened is used, and an index that such a job finishes keeps format 3.

An independent test of that fix found three more faults. A job of `fbaab8e` whose files were yet to be opened was laid out as if they had been, which killed every
coordinator; it now keeps its steps. One with `--invalid skip` kept dims that a sample had got wrong; it now fails like one with a filter. And the same command without a job id
took such a job up, only to fail; it now starts afresh.

**Tests.** `test_an_unfinished_join_with_a_filter_fails_with_the_cause`, and `tests/e2e/upgrades/test_upgrade_from_fbaab8e.py`, on samples that those versions stored.

**Cost.** None on the path of rows. An upgrade redoes the work of unfinished jobs.
