# `digest` told equal rows apart, and took other rows for equal

**Found by** an independent test of the checking commands.

**How it showed.** Under `--keep-unmatched`, reruns had different digests. Decimal ids that differed only after the point, or past 64 bits, gave one digest and a
recall of 1.

**Cause.** The hash took whatever bytes lay under a null, and cast decimals to 64-bit integers without a check.

**Fix.** A null has a hash of its own. A decimal counts in full, unless an integer could hold it. So digests of results with neither keep their values.

**Tests.** The first two in `tests/e2e/checks/test_verdicts.py`.

**Cost.** None on the path of a join's rows.
