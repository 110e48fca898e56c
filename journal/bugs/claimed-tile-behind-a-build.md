# A claimed tile waited behind the build of a stripe

**Found by** a sweep of the simulator's graceful stop among equal workers, in two seeds of 70.

**How it showed.** One tile was sent to a second holder. The answer was right.

**Cause.** A holder claims nothing while it builds a stripe. But a build could begin in the 10 to 25 ms between a claim and its tile. The tile then waited for over 5 s, and seemed late.

**Fix.** A build first waits for the tiles that were claimed, for 0.1 s at most.

**Test.** `LoadingTest.ABuildWaitsAMomentForATileThatIsOnItsWay`.

**Cost.** A holder that is already scoring may begin a build one round trip later. This has not been timed.
