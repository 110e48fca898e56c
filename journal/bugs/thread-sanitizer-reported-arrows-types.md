# ThreadSanitizer reported races in freeing Arrow's types

**Found by** `make sanitize`, with four reports from one worker.

**How it showed.** One thread read a field through `ScratchRows`, and then dropped its shared pointer. The main thread later freed that
field, from within Arrow.

**Why it is no race.** Each thread held a pointer of its own, and lowering the count orders them. The last step was in Arrow's code,
whose atomics ThreadSanitizer cannot see.

**Fix.** Suppressions for those three destructors. AddressSanitizer runs the same tests, and would still show a use after a free.

**Test.** `make sanitize`.

**Cost.** None.
