# A damaged `.parquet` result replaced a sound one

**Found by** an independent reading of [the check of the parts](damaged-parts-were-committed.md).

**How it showed.** A bit that flipped in the joined file, before its rename, gave an unreadable result with exit 0.

**Cause.** Only the parts were read back.

**Fix.** On a file system, every upload reads its temporary file after the sync, and compares that with the CRC-32 of what it was given. A difference is a passing fault, so the parts are joined again.
S3 needs no change. Each piece goes with a CRC-32C that was taken in memory, and the completion lists those again. Nothing can be read there before it replaces the old object.

**Test.** `test_the_one_file_that_the_parts_are_joined_into`.

**Cost.** One more read of the file, and of a table that Python hands over. Not timed.

**Remainder.** The page cache may answer that read, as it may for parts. An S3 server that ignores checksums proves nothing. A disk that damages every try holds up the job until it is
[cancelled](refused-upload-held-a-cancel.md).
