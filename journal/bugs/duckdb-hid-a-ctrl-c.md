# Ctrl-C in a DuckDB relation's query raised RuntimeError

**Found by** an independent test of Python's errors.

**How it showed.** Ctrl-C while the relation sorted or aggregated gave `RuntimeError`, which `except Exception` swallows.

**Cause.** DuckDB wraps the `KeyboardInterrupt`.

**Fix.** The guard around a table's hand-over unwraps it.

**Test.** `test_ctrl_c_in_a_relations_query_stays_an_interrupt`.

**Cost.** None.
