# A leader whose share hung in an upload or a clean-up never yielded

**Found by** the simulator's `standby-store-hangs`.

**How it showed.** A job stayed at "committing" beside a sound standby, if the hang began as its `.parquet` file was written or its log entry was read back.
If it began in the clean-up, the job's leftovers stayed.

**Cause.** The first two were not among the calls that the leader watches. For the last there was no job left whose probe a standby could look for.

**Fix.** Wherever a call or an upload has taken 10 s, the coordinator asks for that path's size. If that has no answer for 20 s, a standby asks the same, and
takes over if it gets a quick one. Timing the upload itself was rejected, since a large one may rightly take minutes.

**Test.** The simulator's `standby-store-hangs`, and a planted bug.

**Cost.** Two small calls a second while some call to a file system is slow.
