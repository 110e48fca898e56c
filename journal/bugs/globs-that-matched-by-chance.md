# A glob matched an output's files by chance

**Found by** a review of the guard that keeps outputs out of inputs.

**How it showed.** `t/**/*-00000*` refused a sound output in `t`. Other globs let it in, and then matched some of its parts.

**Cause.** The guard tried one name of a part, with zeros for its number and its random digits.

**Fix.** Those digits match only wildcards, in the guard and in the listing alike (`table::AnyPartOf`). A glob thus takes in all parts of a job or none. If
all, it is refused, also before the output has a log. Refusing every glob that could match some part was rejected, since that is nearly any with a digit.

**Test.** `test_a_glob_matches_no_file_of_an_output_by_chance` in `tests/e2e/inputs/test_wildcards.py`, which replaces the expected failure.

**Cost.** None.
