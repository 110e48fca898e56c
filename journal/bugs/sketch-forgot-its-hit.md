# An exact join under `--where` lacked neighbours on a cluster

**Found by** a check of clients' records against the promises, and again by an independent test of sketches, which lost 7% of the pairs.

**Cause.** A sketch's first hit raises its floor to infinity. Under a condition, a group meets its near cells first, and may then decline
the staircase. `ForgetRows` erased the hit and kept the floor, so the stripe counted as clear. `--where` reached that path because every
shortcut listed the options that it could not bear, and allowed all others.

**Fix.** Nothing erases such a hit. `plan/shortcuts` now lists what sketches, codes and the sieve each support, and goes by the fields
that a request has set, so a new option turns them all off. A stripe requires that again where codes and sketches run.

**Tests.** `GroupsThatDeclineTheStaircaseKeepTheirHits`, and `Shortcuts.AreOffUnderAnOptionThatTheyDoNotName`.

**Cost.** No option lost a shortcut.
