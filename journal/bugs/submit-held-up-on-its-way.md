# A submit that was held up on its way replaced a later job

**Found by** the fault run, once, under ThreadSanitizer on three busy cores.

**How it showed.** The earlier of two jobs for one table replaced the later one's rows. Its age was about 4 s stale when the leader read it.

**Cause.** A submit says how old its command is, and the time on its way was not counted. A ping before it covered only a coordinator that was paused already.

**Fix.** The ping's answer says when the command began, by the coordinator's clock, and the submit brings that back. The earlier of the two readings counts.
The lesser of both delays still goes uncounted: nothing measures a message's way in one direction without a common clock.

**Test.** `test_a_submit_that_is_held_up_on_its_way_keeps_its_place` holds the submit in a relay, and failed before.

**Cost.** A few bytes, and no message more.
