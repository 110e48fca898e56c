# A refusal did not always keep out an earlier try's plan

**Found by** a review of [the first fix](refused-job-committed.md), and shown with a proxy that holds a write.

**How it showed.** A command ended as refused, and an earlier leader's plan for it could still land.

**Cause.** A leader that was denied the output took that for the absence of drafts. It also looked for none while a command with the same id
and other options was being admitted.

**Fix.** Without sight of the output, the failure is stored if an earlier try is possible: the command is older than this lead, or one of this
leader's own tries has an unknown outcome. Beside such a namesake, a refusal that finds a draft is put off until the id is settled.

**Test.** `test_a_refusal_by_a_leader_that_is_denied_the_output_keeps_out_a_late_plan`. The namesake has no test of its own.

**Cost.** A command that is denied its output across a change of leader uses up its id.
It does so even if no earlier leader heard it, which is open (`tests/known_issues/test_refused_ids.py`).
