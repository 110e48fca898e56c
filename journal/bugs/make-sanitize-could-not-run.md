# `make sanitize` could not run

**Found by** a review of the project's records, and independent tests of the kernel and the control plane.

**How it showed.** It named a test file that was gone, and UndefinedBehaviorSanitizer stopped every join with values on scratch. So no sanitizer saw
[the write past a buffer](write-past-the-scanner-buffer.md).

**Cause.** CI never ran it. The stop was a prefetch in `TightenWaiting`, which indexed an array that is null without a sieve.

**Fix.** The prefetch is only for sieved queries, and the Makefile names today's tests. CI runs `make sanitize-kernel`: the kernel's tests and some whole joins,
under AddressSanitizer and UndefinedBehaviorSanitizer.

**Tests.** `test_the_test_files_that_the_makefile_names_exist`. On the old program with sanitizers, 9 of the 10 joins of `test_kernel_paths.py` fail.

**Cost.** About an hour of one core to build, of which the longest file takes two minutes, and nine minutes of one core to run.
