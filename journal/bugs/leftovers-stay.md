# Leftovers stayed for ever

**Found by** independent tests of commits, of clients' histories and of the operator's tools.

**How it showed.** A job that was killed before its first progress, or a submit that died between its probe and its plan, kept `clean` from freeing any older version. Side folders of `.parquet` outputs stayed, and one made later runs with its id exit 0 and do nothing.

**Cause.** Only a job with working files was given up. A draft has no record, so it never counted as ended. A job without a cluster tried its clean-up once, and `clean` did not look at side folders.

**Fix.** Any idle job without a cluster is given up. A probe names the state folder of its plan, so `clean` can end a draft whose id another run has, or that is long overdue; the drafts of other clusters stay. The next job without a cluster finishes the clean-up of earlier ones. `clean` deletes side folders that have no probe, or whose job has ended.

**Tests.** `test_a_killed_job_is_given_up_just_as_listed`, `CleanEndsADraftOnlyOnceItCannotBeAccepted`, `CleanDeletesAPartThatCameAfterItsJobHadEnded` and `TheNextJobDeletesWhatOneThatEndedHasLeft`.

**Cost.** One more listing when a job without a cluster starts. Drafts of earlier releases name no state folder, and must be deleted by hand.
