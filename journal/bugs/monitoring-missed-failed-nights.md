# `status`, the metrics and the sample alert missed failures

**Found by** independent tests of the operator's tools and of the manual.

**How it showed.** A job that found no worker was never listed. With 50 jobs listed, a refusal that pushed another out raised no series. The alert fired falsely after a spell with no leader. A stuck leader served old metrics with status 200.

**Cause.** Only lasting refusals were remembered. The alert compared two counts over a window of 50 jobs. The page's copy of the status had no age.

**Fix.** A job that is told to try again is listed as refused until it is accepted. The alert goes by the time of the last such ending, which is a new series. The page waits up to 3 s for a status that is under a second old, or answers 503.

**Test.** `test_a_job_that_found_no_worker_is_listed_until_it_is_accepted`, `test_a_refusal_shows_in_the_metrics_although_it_pushes_another_out`, `Board.HasNoFreshViewOnceTheLoopStopsPosting`.

**Cost.** The alert fires a minute later, so that a job that is accepted on a retry raises none.
