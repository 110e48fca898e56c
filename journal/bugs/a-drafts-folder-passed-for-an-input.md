# A leader without a share refused a sound join for its "missing" index

**Found by** one of twelve replays of seed 64 of the fault run, after [its first cause](accepted-while-the-others-restarted.md) was fixed. The program before that fix has the bug too.

**How it showed.** A join exited with 3 and "the index does not exist", although all workers saw it. The standby was down at that moment.

**Cause.** Before a refusal, the leader asks the workers about any input where it finds nothing. It had drafted a refresh of that index on its own disk, and given it up.
That left an empty `_data` there, which passed for the index, so it asked nobody.

**Fix.** A folder with only what an admission writes, `_data` and the notice, counts as empty. That holds for every input, since a result may be one.

**Test.** `test_what_a_draft_left_on_the_leaders_own_disk_does_not_pass_for_an_input`.

**Cost.** One more question to the workers before such a folder is refused.
