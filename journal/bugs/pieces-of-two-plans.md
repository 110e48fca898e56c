# A worker joined pieces of two copies of a plan

**Found by** a review of the design, and shown by an independent test of a large fleet.

**How it showed.** One lost worker of 20 failed a job whose plan had over 1 MiB.

**Cause.** Each root serialized the plan's maps in its own order, and a worker whose parent was lost went on with another's pieces.

**Fix.** Packing is deterministic. Each piece also has the hash of its whole, and a worker starts over if that changes.

**Test.** `RelayTest.PiecesOfTwoSourcesAreNotJoined`.

**Cost.** Each worker hashes the plan and each finding.
