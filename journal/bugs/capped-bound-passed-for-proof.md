# Approximate rows depended on the plan under `score < X`

**Found by** an independent test of probing.

**Cause.** The sieve cuts a candidate's upper bound to its cap. `Gate::Sort` took a bound below the barred scores as proof that the row
was allowed, but scores are barred by their true value. Such a row raised the floor and was then ruled out, and which rows that cost
depended on the order of the stripes.

**Fix.** `Estimates::TrueBounds` gives both bounds, and gives none once a cap has cut them. Such a row is scored before it counts. The
only other reader of a true upper bound is a sketch's search, which now requires that nothing is capped.

**Test.** `Sieve.TakesNoFloorFromACappedRowThatIsBarred`.

**Cost.** Only sieved joins with barred scores pay, with a float64 score for each capped candidate. [Timings](../cost-of-the-checks.md) show no loss.
