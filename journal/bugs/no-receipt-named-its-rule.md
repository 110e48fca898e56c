# Nothing showed that all blocks probed by one rule

**Found by** a review of the design, by reading. No job is known to have mixed two rules.

**Cause.** A revision keeps finished blocks, but calibrates again if the rule had not been checked yet. Any impurity in the calibration would have given a
result that no rerun repeats.

**Fix.** The receipts of the blocks and of the checked rule carry the rule's hash, and the sums before a commit demand that all are equal.

**Test.** `tests/job/sums_test.cc`.
