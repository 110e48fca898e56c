# A killed job's half-written file kept every later one from being written

**Found by** an independent test of `.parquet` outputs on a small disk.

**How it showed.** The disk had room for the result twice. The leader was killed while it joined the parts, and each later try
ran out of space.

**Cause.** Other uploads' hidden files were removed only once the new file was whole.

**Fix.** An upload whose write fails removes them too. Removing them at its start would let two living writers undo each other
for ever.

**Test.** `AnUploadWithoutRoomFreesWhatAKilledOneLeft`.

**Cost.** None.
