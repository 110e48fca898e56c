# A retry after exit code 4 replaced a later result

**Found by** an independent check of clients' records under faults.

**How it showed.** Monday's command gave up for want of a leader or a worker. Tuesday's job committed. Monday's retry, as
the manual advises it, then replaced that result.

**Cause.** The client's note counted only while its process lived, and the leader forgot a command with each "try again".

**Fix.** [Both keep its place](../who-a-job-is.md) until the job is accepted. So does a command without a cluster. The
note needs no lock any more, and outlasts a boot by its file's time.

**Test.** `test_a_retry_after_exit_code_4_has_the_first_commands_place` and its neighbours in `test_retries.py`.

**Cost.** One write to `--state` for each command that is put off.
