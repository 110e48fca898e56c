# A carried struct on S3 passed `--memory`

**Found by** an independent test of the bound on memory.

**How it showed.** With a struct of six texts, a join took 250 MiB under `--memory 200M`, and then failed. From a local disk it ran in 180.

**Cause.** A struct's fields are read side by side, and each read 16 MiB ahead.

**Fix.** They share those 16 MiB.

**Test.** `test_a_carried_struct_on_s3`, in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** More and smaller requests for such a column. In one run each on a busy machine, three jobs took 11.3, 6.2 and 14.0 s, against 9.6, 5.2
and 12.0 s at fbaab8e, which passed their limits by up to nine tenths.
