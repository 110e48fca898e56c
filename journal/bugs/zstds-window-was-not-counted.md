# The window of a decompressor was not counted

**Found by** an independent test of [pages that are read in parts](pages-that-do-not-fit.md).

**How it showed.** A filter on text at zstd's level 22 took 381 MiB under `--memory 128M`.

**Cause.** Each streaming decompressor keeps a window, of up to 128 MiB at that level.

**Fix.** The window that the stream's header names takes its room first, for zstd and Brotli.

**Test.** `test_the_window_of_zstd_counts_as_memory`.

**Cost.** A page whose window does not fit fails its job, as it did when it was read whole.
