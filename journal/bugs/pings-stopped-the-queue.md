# Hundreds of waiting clients and a short pause stopped the queue

**Found by** an independent test of limits and guards.

**How it showed.** With 500 clients waiting, a pause of 3 s or a takeover left the leader's loop at 100% for good.

**Cause.** A client's ping was a whole survey, which took time quadratic in the queue. Once a round of them took over 2 s, all clients pinged again.

**Fix.** A ping is answered with who leads and nothing else. A survey walks the queue once, in order, so the pings of older clients are cheap too.

**Test.** `CoordinatorTest.TheAnswerToAPingListsNothing`.

**Cost.** None.
