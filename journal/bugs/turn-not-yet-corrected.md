# A job followed a turn that was about to be corrected

**Found by** a search of the simulator's seeds: 3564, at 328996e3. It was not tried on the real program.

**How it showed.** Two commands waited through a takeover, and the new leader's clock was 14 minutes fast. The earlier job superseded the later.

**Cause.** A marker first has the turn of its node's clock, and is written again if the store's stamp shows that to be wrong. The earlier job read the later one's marker in between, and took the turn after it.

**Fix.** A turn that is yet to come is not followed if its marker was clearly written after the command began. That job cannot have been accepted first.

**Test.** `OrderTest.ATurnThatAFastClockHasYetToCorrectIsNotFollowed`.

**Cost.** None.
