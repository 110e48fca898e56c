# Lists of float16 went to an Iceberg table only once

**Found by** an independent test of the connectors.

**How it showed.** The second night's job failed as it wrote, with "Unsupported cast from large_list". So did empty lists.

**Cause.** PyIceberg describes a table's lists as large ones. The writer's exact casts looked only into ordinary lists.

**Fix.** They look into every kind of list.

**Test.** `tests/python/test_iceberg_lists.py`.
