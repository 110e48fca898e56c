# `clean` took missing records for an empty queue

**Found by** an independent test of the operator's tools.

**How it showed.** With a mistyped or unmounted `--state`, `clean` exited with 0, kept nothing for queued jobs but by their
notes, and never expired a record.

**Cause.** A missing folder lists as empty.

**Fix.** A `--state` with nothing in it is an error. Records that only the log names may be those of a cluster that was
deleted with its job, which must not stop all cleaning. That cluster could write the table, so its jobs have
[left notes](note-came-after-the-acceptance.md), and `clean` says that it goes by those.

**Test.** `test_records_that_are_not_there_do_not_pass_for_an_empty_queue`.

**Cost.** One listing.
