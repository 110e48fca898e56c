# A table's dims were not its commonest length

**Found by** an independent test of the input connectors.

**How it showed.** With a few vectors of another length, `--invalid skip` could leave out nearly every valid row and exit
0: 1 row joined and 3,000 skipped, for example. Without that option, the error named a sound row.

**Cause.** The counts that were added up mixed whole row groups with unscaled samples of a file's start, and a row
group's mean length passed for a length. Under a filter, one row of each stretch voted. Deleted rows voted too.

**Fix.** `table/dims` counts the lengths of the rows that are live and meet the filter.

- Under `--invalid skip` the count is exact. It stops once the unread rows could not change the winner. Where workers
  open the files, each file is counted whole, since no task knows the others' counts.
- Otherwise a row of any other length fails the job, so the length of any real row is right for a job that commits. One
  row is read to check the footers. If they disagree with it or each other, a sample chooses which row the error names.

**Tried on paper.** Trusting a row group whose values divide evenly, and checking that when it is read, would save the
extra read. But a reader that finds the guess wrong knows nothing of the other ranges, and could only fail the job.

**Test.** `tests/e2e/inputs/test_inputs_dims.py`.

**Cost.** Under `--invalid skip`, vectors in ordinary Parquet lists or compressed Arrow files are read once more, half of
them or all. 200 queries on 2 million such rows of 64 dims, in the page cache, took 1.03, 0.90 and 1.45 s against 1.09,
1.30 and 0.92 s before, on four cores of a busy machine. On a slow store the read will show. Without the option it was
0.68, 0.77 and 0.80 s against 1.04, 0.86 and 0.89 s.
