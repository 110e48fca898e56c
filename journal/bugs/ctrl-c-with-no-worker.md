# Ctrl-C does not cancel a job on a cluster with no worker

**Found by** an independent check of clients' records under faults, at `962eddc`. `fbaab8e` had it too.

**How it showed.** The command went on for 30 s, exited 4, and stored no cancel.

**Cause.** Before it cancels, it submits once more, to learn whether the id is another job's. With no worker that submit was put off until its patience ran out.

**What was tried.** That submit asked for at least one worker, so the leader answered that it waits. An independent test found this worse, and it was undone.
The changed submit began a second admission, and in 6 of 10 runs a short job committed before the cancel was sent. A second Ctrl-C left a job that waited without limit.

The cancel could check the options itself, with no submit before it. That was not built: an earlier release's coordinator would then cancel another job with that id.

A later check found the same with workers, while an input's or the output's store was silent. There the job commits once the store is back.
We wrote a change that sends the cancel after that submit has run out of patience, and took it out again on reading what the leader does with it. It could cancel another job with that id
while `--state` is down, or report a cancel that a leader without the right `--state` had stored.

**Test.** `tests/known_issues/test_unaccepted_jobs.py` expects it to fail.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
