# A long filter took many times `--memory`

**Found by** an independent test of `--memory`.

**How it showed.** Under 256 MiB, an `IN` of 140,000 ids took 1,352 MiB, and a `--where` of 50,000 terms over 6 GB.

**Cause.** Each read and each stripe parsed and bound the text for itself. Each part of a `--where` had a schema of all
its terms. A search held every term's range for all its queries. No plan counted any of it.

**Fix.** A process shares one parsed and one bound copy (`base/shared_by_key.h`, `join/condition_tests`). A part has
only its own terms. A search takes as many queries at once as have 4 MiB of ranges. The plan counts the one copy
(`planner/plan_bytes`). Binding comes before the plan, so it claims free memory as it goes, and refuses the job with
both figures (`table/filter/filter_room`).

**Test.** `tests/e2e/memory/test_memory_of_filters.py`.

**Cost.** A condition of thousands of terms is evaluated for a few hundred queries at a time. The plan counts 3 kB for
each comparison, which refuses some that would just have fitted: 38,000 under 140 MiB.
