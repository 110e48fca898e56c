# Python could not read some results on S3

**Found by** an independent test of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| Under `AWS_DEFAULT_PROFILE`, the job committed and `to_arrow()` was denied | Arrow goes by `AWS_PROFILE` alone | The program hands Python its keys through a pipe, if Arrow would find others |
| Keys with names in upper case in an AWS file were overlooked | The SDK reads only lower case | `S3Keys` reads them next, and hands them over too |
| Beside a V2 checkpoint, a table was "replaced or removed" | The copy of the log lacked `_sidecars` | It has them |

**Tests.** `test_python_reads_with_the_keys_of_the_job` and `test_a_result_is_read_after_a_checkpoint_with_a_sidecar`.

**Cost.** Keys that are handed over are not renewed within one read. Keys in upper case now come before the machine's role,
as for the AWS tools.
