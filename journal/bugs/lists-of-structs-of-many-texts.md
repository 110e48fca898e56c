# A list of structs of many texts failed its job midway, at the brink of `--memory`

**Found by** an independent test of large pages. CI then saw its expected-failure test pass `--memory` once.

**How it showed.** A job that carried a list of structs of 120 texts was accepted under 250M, 300M or 400M, and ended with both figures.
Under 250M its peak was 239 to 250 MiB in 12 runs, on 4 cores or 32. Under 400M it was 316.

**Cause.** The fields of a struct inside a list were read together, so a read held 120 dictionaries and pages, where the plan has room for one.
Each read then grew to the end of its room. A heap profile showed 166 MiB allocated, of the 178 that the plan gives out.

**Fix.** Such fields are read one at a time, as those of a bare struct are. The job now commits, with 189 to 196 MiB under 250M in 18 runs, and 133 under 170M.
[Maps followed](pages-that-do-not-fit.md).

**Tests.** `test_a_list_of_structs_of_many_texts` in `tests/e2e/memory/test_large_pages.py`, which is the former expected failure and now checks the values too.
A random search over nesting, nulls, pages and three writers compared every carried value of 617 joins with the earlier program's.

**Cost.** Under `--memory 2G` on four cores of a busy machine, that join took 1.7, 1.5 and 1.8 s, against 1.6, 1.2 and 1.4 s at fbaab8e, and a quarter of the memory.
One that carried 500,000 lists of structs of three fields took 0.3, 0.2 and 0.4 s, against 0.3 s three times. The rows were equal.
