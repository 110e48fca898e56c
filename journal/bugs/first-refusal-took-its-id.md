# The first job after a restart lost its id when it was refused

**Found by** an independent test of [an earlier fix](refusal-was-not-stored.md), which caused it.

**How it showed.** Just after `cluster up`, a job with an output outside `--serve` was stored as failed. The corrected command was then refused for its id.

**Cause.** A command that began up to a quarter of a second after the lead counted as one that the earlier leader might have heard.

**Fix.** The margin is gone. An earlier leader proves its lead after it has drafted a plan, so that plan's command is older than the next lead.

**Test.** `DeniedOutputTest`.

**Cost.** None. A command that began before the lead, and is denied its output, still uses up its id, even if no coordinator was up to hear it.
