# One huge value made every refresh rewrite the index

**Found by** an independent test of [the fix for the memory of indexes](memory-of-index-builds.md), which brought it.

**How it showed.** With one carried value of 10 MB among 200,000 rows, each refresh wrote every file again, although nothing had changed.

**Cause.** Runs are cut afresh once the largest has four times the usual bytes. No cut can split a value, so that run was too large after every rewrite.

**Fix.** The first refresh after a cut notes the largest run's bytes in the manifest, and later ones pass that on. Runs are kept until the largest has
also grown by two usual runs beyond it. A refresh's memory is planned for the largest run, as before. Earlier programs ignore the field.
A higher bound would only have moved the bug to larger values.

**Tests.** `test_a_refresh_keeps_the_files_of_an_index_with_one_huge_value` and `test_runs_that_long_rows_have_swollen_are_cut_again_once`,
in `tests/e2e/memory/test_memory_of_indexes.py`.

**Cost.** One more field in the manifest. A huge value that a refresh brings still causes one rewrite, since file names do not tell it from many long values.

**A fault of that fix.** An independent test removed the file with a value of 45 MiB, and the refresh was refused for the memory of the run that had held it. A refresh that drops a
file now allows for no such run, so it cuts the runs again: with a huge value still there, it rewrites the index, which stays a known issue. `test_a_refresh_needs_no_room_for_a_huge_value_that_has_left` failed before.
