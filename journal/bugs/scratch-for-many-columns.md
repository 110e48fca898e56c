# With many carried columns, a job ran out of the scratch that it had asked for

**Found by** an independent test of the answers and of the bound on memory.

**How it showed.** With about 40 carried base columns or more, a job that was given the figure from its own refusal failed with
"the 135 MiB of scratch are full". With 300 columns, 2.2 times the figure was too little.

**Cause.** Each page of 16 KiB repeats a header for every column. The plan allows an eighth for headers and all else.

**Fix.** A page holds at least 16 times its own header, which is measured.

**Test.** `test_the_scratch_that_a_refusal_asks_for_is_enough_for_many_columns` in `tests/e2e/memory/test_scratch.py`.

**Cost.** Past about seven columns, fetching one winner's columns reads a larger page: about 1.7 kB more for each column.
