# An accepted job ran out of open files

**Found by** an independent test of limits and guards.

**How it showed.** With a base of 2.3 GB, `--memory 300M` and a limit of 1,024 open files, the job failed midway with "Too
many open files". On a cluster it sometimes waited for ever, since its scratch held the descriptors that its reads needed.

**Cause.** Each product and slot on scratch had a nameless file of its own, which stayed open until it was dropped.

**Fix.** Scratch files take cells of 2 MiB in at most 16 shared, sparse files: eight with the page cache and eight without.
A freed cell becomes a hole, and is used again first. Counting files in the plan would have refused jobs that can run.

**Test.** `ManyFilesTakeFewDescriptorsAndOnlyTheRoomOfThoseThatLive` in `tests/store/scratch_test.cc`, and
`test_more_pieces_on_scratch_than_the_process_may_open` in `tests/e2e/memory/test_scratch.py`. The tests' slow disk now delays
`pwrite` too, and their damage hits the first byte of every cell.

**Cost.** APPROX of 20,000 x 2M x 64 under `--memory 250M` took 4.33, 6.66 and 6.66 s against 4.35, 6.35 and 6.05 s before,
with equal digests, on three cores of a busy machine. A file system that makes no holes gives room back only when a shared file
has no cell in use.
