# A refresh passed `--memory` when its new rows lay together

**Found by** an independent test of indexes.

**How it showed.** 110,000 new rows near one run of a base of 2M took 248 MiB under `--memory 150M`.

**Cause.** A refresh keeps its runs, and one task gathered all the new rows of a run. The plan allowed for a usual run.

**Fix.** The plan has a spare task for each run's worth of new rows. A run that gets too many is cut, and the spare tasks
write the pieces as further files of that run. The others have nothing to do.

**Test.** `test_a_refresh_whose_new_rows_all_fall_into_one_run`, in `tests/e2e/memory/test_memory_of_files.py`.

**Cost.** At most as many empty tasks as there are runs. The format is unchanged.
