# A negation in a narrower filter made a fresh index stale

**Found by** an independent test of indexes over many nights.

**How it showed.** An index of `price < 50` was refused under `price < 50 AND cat <> 'a'`, since a file was "not in it". A refresh did
not help.

**Cause.** Bounds of floats leave NaN out, so they cannot judge a comparison that NaN passes. One such comparison turned them off for the
whole filter. The narrower filter then kept a file that the index's had ruled out.

**Fix.** Each comparison is judged alone, so a further term can only rule out more.

**Test.** `test_a_negation_brings_back_no_file_that_the_index_has_ruled_out`.

**Cost.** A filter on floats binds a row group's bounds twice. Not timed.
