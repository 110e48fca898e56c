# A large decimal wrapped on its way into a partition's column

**Found by** an independent test of partitions.

**How it showed.** 25 digits went into a `decimal(38,18)` as another number, with exit code 0.

**Cause.** Arrow's safe cast misses some overflows of 128 bits when the scale grows.

**Fix.** Decimals, and lists of them, are converted by way of 256 bits. Those in structs and maps have not been tried.

**Test.** `test_later_numbers_are_converted_only_if_they_fit`.

**Cost.** A second cast of each such column. It was not timed.
