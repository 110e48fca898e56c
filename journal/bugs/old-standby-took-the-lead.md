# A standby of an earlier release took the lead, and refused jobs that then committed

**Found by** an independent test of upgrades.

**How it showed.** In a rolling upgrade, `wait` exited 3 with "the record has format version 3". The job committed once a new coordinator was back.

**Cause.** The leader's record kept format 1 while plans moved on, so an old coordinator could win the lead over jobs that it could not read.

**Fix.** The leader's record and the claims of epochs have the generation as their format, like plans. Every release refuses a later format, so an old standby stays a standby and says why.

**Test.** `test_a_coordinator_does_not_lead_after_one_whose_plans_it_cannot_read`. It was also run against 0.2.0 itself.

**Cost.** Once a new coordinator has led, an old standby is no standby. To go back to an earlier release, `leader.json` and `epochs/` must be deleted.
