# A `.parquet` job whose parts could never fit its disk waited for ever

**Found by** a review of the fix for a disk that holds the parts but not the file.

**How it showed.** A result of 10 MB on a disk of 6 MiB showed "No space left on device" until it was cancelled. On one of 15 MiB the job failed with its cause.

**Cause.** A full disk is a passing fault, and only the commit asked whether room could ever come.

**Fix.** A worker that cannot write a part asks that too (`plan/file_room`). It adds up what must be there at once: the old file, the job's parts so far, this one, and a new file
of at least each block's largest part. If that passes the disk's whole size, the error is a lasting one. Other files do not count, since they can be freed.

**Tests.** `test_a_parquet_file_whose_disk_is_too_small_for_its_parts_fails`, whose three cases still waited after 90 s without the fix, and
`test_the_parts_of_a_parquet_file_wait_for_room_that_can_be_freed`.

**Cost.** One listing for each failed write of a part. The sum is a lower bound, so on a disk that other files mostly fill, the job still waits for them to go. So does one that writes a Delta table, as the manual says.
