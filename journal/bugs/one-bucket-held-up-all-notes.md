# One silent bucket held up the notes of all readers

**Found by** an independent test of [notes in the background](reading-notes-held-up-jobs.md).

**How it showed.** Four queued jobs read from a bucket that answered no write. A fifth got no note in its sound index, so `clean` deleted its version.

**Cause.** All stores shared four places for those writes.

**Fix.** Jobs that read other buckets, or none, have places of their own.

**Test.** `test_a_bucket_whose_writes_hang_holds_up_no_other_note`.

**Cost.** None.

**Remainder.** All file systems share four places, so hung writes on one can delay a note on another until their deadline. With only two places,
an independent test met that with two jobs.
