# Reads passed `--memory` before anything looked at their size

**Found by** an independent test of the bound on memory, and a review of the project's records for planning.

**How it showed.** 2,000 adjacent rows with 100 kB of text took 443 MiB under `--memory 200M`, and only then failed the
job. Planning passed it too, on compressed pages or Arrow batches of tens of MB.

**Cause.** A range was decoded and copied whole before its size was checked. Planning read a page on each of 48 threads,
and counted none.

**Fix.** `base/reading_room` counts pages, footers and Arrow's buffers before they are allocated. Reads share some room.
Beyond it one goes on at a time, up to a bound. A read that meets the bound halves its step, since the long rows may be
ones that a filter drops. If one row does not fit, the job ends with both figures.

Smaller batches for Arrow would not do: one page of pyarrow's holds 1,024 values, however long, and a page of dictionary
indices says nothing of its size. Counting every column's largest page in the plan would refuse jobs that fit.

**Test.** `test_long_text_in_adjacent_rows_*` and `test_planning_reads_large_pages_and_batches`, in
`tests/e2e/memory/test_memory_of_files.py`, and `tests/base/reading_room_test.cc`.

**Cost.** None that shows. A join of 1.5M x 64 on three cores of a busy machine took 0.46, 0.46 and 0.32 s, against 0.78,
0.46 and 0.64 s before. With a filter and carried text it took 0.83, 0.74 and 0.73 s, against 0.68, 0.75 and 0.66 s. Of
24 joins that carried long text under 170M to 800M, the same 21 ran before and after.
