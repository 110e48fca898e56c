# A revision that landed late cost a job its finished work

**Found by** independent tests of partitions and of late writes.

**How it showed.** Long after a leader was cut off, or a write had timed out, a job fell from 87% to 16% at its next start.

**Cause.** The last stored plan counted. A revision inherits only what was finished when it was made, and one that nobody ran could land at any time.

**Fix.** The plan that counts is that of the latest progress, by epoch and then by revision. Both are in each record's name, so one listing tells.
A leader stores its revision under the first free number, and starts with that one, never with a rival's.
It first saves the old plan's progress. Without that, a leader that was killed just after a revision lost its last blocks.

Two other rules were weighed. Taking the plan with the most finished work would undo a revision that gave work up for a smaller fleet.
Repeating the write until it is settled does nothing about a deposed leader.

**Tests.** `TakeoverTest.ARevisionThatLandsLateCostsNoFinishedWork` and `LedgerTest.TheCurrentPlanIsThatOfTheLatestLeadersProgress`.

**Cost.** One listing whenever a revised job's plan is looked up. Records of progress have longer names.
