# APPROX filled the scratch that its refusal had asked for

**Found by** an independent test of the answers. `fbaab8e` has it too.

**How it showed.** 3,000 queries of 8,192 dims asked for 106 MiB, failed as full with that, and committed with 141.

**Cause.** Each range of queries keeps a second copy of those in the sample, which the plan left out. It matters where the sample is a large share.

**Fix.** Where the queries go to scratch, the plan counts that copy. The job now asks for 142 MiB.
The first fix left out jobs with `--nprobe`, which keep a sample too. Another independent test found that.

**Test.** `test_the_scratch_that_a_refusal_asks_for_is_enough_for_the_sample_of_approx` failed before, with and without `--nprobe`.
