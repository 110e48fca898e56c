# `--approx --match-on` approximated a small key

**Found by** an independent test of approximate joins.

**How it showed.** In 64 equal files that were each sorted by key, a key of 9,600 rows was taken for one of 320,000, and its queries did not get their exact rows.

**Cause.** The 64 stretches that count the keys began at even steps, so each was the start of a file.

**Fix.** Each stretch lies anywhere in its share, as those of a filter's sample already do.

**Test.** `test_a_small_key_at_the_start_of_every_file_is_answered_exactly`.

**Cost.** None.
