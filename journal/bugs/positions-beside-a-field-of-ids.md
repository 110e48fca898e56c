# A table of one struct got positions for ids

**Found by** independent tests of connectors and of daily work.

**How it showed.** The only column was a struct of an id and a vector. With `--vector-column item.vector`, the result had 0, 1, 2 for ids, and exit code 0.

**Cause.** "The vectors are alone" counted columns, and not the fields in them.

**Fix.** `HasOneLeaf` counts through structs. A Spark ML vector is one leaf.

**Test.** `test_ids_are_positions_only_if_the_vectors_are_the_only_field` in `tests/e2e/inputs/test_fields.py`.

**Cost.** Such a table needs `--id-column` or `--row-ids`.
