# An upload that could never land held up its job and the `cancel` (overruled by [the verdict](../verdict.md))

**Found by** a reading of the fixes for deleted outputs and damaged files.

**How it showed.** A `.parquet` output on S3 was deleted during the last upload, or a disk damaged each try at one. The job could not be cancelled.

**Cause.** Both faults are worth another try, and every such fault counted as a write that may still land. So the attempt's notes stayed.

**Fix.** An upload throws `RefusedUpload` if it is certain to have replaced nothing, and its notes are taken back. On a file system, that is a failed sync or reading back.
On S3, it is `NoSuchKey` as the answer to its only request.

**Tests.** `test_a_job_whose_upload_found_the_file_gone_can_be_cancelled` and `test_a_job_can_be_cancelled_if_each_try_at_that_file_is_damaged`.
The first gets its `NoSuchKey` from a server in front of MinIO. It has not run against Amazon.

**Cost.** None.

**Still open:** an upload to S3 that got no answer, as when its leader died. `test_cancels.py` shows it. Each cure that was weighed could cancel a job that is then published:

- Taking an empty output for proof. A first upload has `If-None-Match`, which a deletion makes true.
- Doing so only if the upload has `If-Match`. A restore makes that true again, and our MinIO took such an upload although the file was gone.
  `test_a_job_does_not_end_while_its_upload_may_land[all]` has it land after the cancel.
- Aborting the upload. A single put cannot be aborted, and Ceph 16 has no conditions for uploads in parts.
- Putting an empty file in its way. Readers would find that in place of a result, and it holds only until the next deletion.
