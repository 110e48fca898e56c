# Reads had too little room for the pages of a struct or list

**Found by** an independent test of [the room for large pages](large-pages-of-text-failed-sound-jobs.md).

**How it showed.** A job that carried a struct or list of four texts from DuckDB failed midway under `--memory 500M`, and committed under 600M.
One that carried a struct of 30 or 60 short texts from pyarrow failed midway too. From S3 it first passed `--memory`, with 251 MiB under 200M.
fbaab8e commits these jobs, far above the limit.

**Cause.** A read held a page and a dictionary of every field at once, and the plan has room for the largest alone. In a list, Arrow's untouched
room for the rest of a page was counted.

**Fix.** A struct is read one field at a time. In a list too, Arrow gets a copy of a large page in which the unwanted values are empty, and the
page itself is freed. DuckDB's struct now takes 154 MiB under 200M, its list 243 under 300M, and the struct from S3 152 under 200M.

Planning for the sum of the fields' pages was tried first. It helped only some of these jobs, and refused others that fit.

**Tests.** `tests/e2e/memory/test_large_pages.py`. A random search over writers, pages, nulls and nesting compared every carried value of about 120 joins.

**Cost.** None that shows. A join that carried a struct of six texts took 0.6, 0.4 and 0.4 s, against 1.0, 0.9 and 1.1 s at fbaab8e, with equal rows.

**Left.** [Some pages still fail a job midway](pages-that-do-not-fit.md).
