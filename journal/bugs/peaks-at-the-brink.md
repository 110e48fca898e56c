# Jobs that used all their room passed `--memory` by a few MiB

**Found by** CI, where a job peaked above `--memory 250M` once, and by measuring the margin of every test that bounds a peak.

**How it showed.** A read of a map of structs of 120 texts grew to the end of its room, and failed with both figures. Its process peaked at 241 to 261 MiB under 250M.
A job with long ids, whose tables just fit, peaked at 155 to 165 MiB under 170M.

**Cause.** Two things were not counted.

- A large read leaves holes in the heap. They were given back every 20 ms, and a read takes tens of MB in that time.
- 55 MiB of code and symbols were resident, so that an idle job took 66 of the 72 MiB that a plan allows. Yet long ids may have a quarter of that allowance.
  About 20 MiB were touched only while the libraries were loaded.

**Fix.** A read beyond its planned bytes applies the periodic trim's rule itself, at each MiB. That alone gave 235 to 237 MiB. And a process that takes a `--memory` first unmaps the libraries'
read-only pages, so only those that it uses come back. The first job now takes 213 to 217 MiB, and the second 141 to 148.

**Tried.** A trim when a read gives up its turn changed nothing. Nor did copying the ids into a buffer of their exact size: the second job's peak comes when its blocks are stored between passes.

**Tests.** `tests/node/machine_test.cc`. The map's test in `tests/known_issues/test_pages_that_do_not_fit.py` bounds its peak before it fails as expected. That job passed the bound in 2 of 6 runs before.

**Cost.** One look at the resident memory for each MiB of such a read, and some page faults at the start. A join that carried 500,000 lists under 250M
took 1.5, 1.4 and 1.5 s, against 1.6, 1.5 and 1.4 s at fbaab8e, with equal rows.
