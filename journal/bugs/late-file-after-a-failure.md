# A job could be reported as failed, and its `.parquet` file land later (overruled by [the verdict](../verdict.md))

**Found by** a reading of the commit while the order of jobs was mended.

**How it showed.** In tests with a store that holds a write: the put on S3 is delayed in the network, its retries are
denied, and the job fails. The put then lands.

**Cause.** A denial counted as proof that nothing was written, although an earlier attempt had got no answer. That was so
within one call to S3, and between two tries of the commit.

**Fix.** A write that is denied after a passing fault reports the passing one. Each attempt at the file leaves a note with
the version that it replaces, which is removed if the store turns it down. While a note names the file's present version,
the job neither fails nor is cancelled. It shows the cause, and lets others pass.

An independent test of that fix showed a third way: curl sends a request again by itself when a kept connection is cut. Such
sendings are now counted, and a refusal of the second is a passing fault.

**Test.** `ADenialIsLastingOnlyIfNoEarlierAttemptMayLand` and `ADenialAfterAKeptConnectionWasCutIsNotLasting` in `tests/store/s3_faults_test.cc`, and
`AFileThatIsDeniedFailsItsJobOnlyOnceNoEarlierUploadCanLand` in `tests/job/withdrawal_test.cc`.

**Cost.** Two more calls to the store in such a commit. After a lost attempt, the job waits until the file can be written, or
another job has replaced it. A Delta job whose log refuses its entry waits in the same way
(`test_a_job_whose_log_is_read_only_says_so_and_lets_others_pass`).
