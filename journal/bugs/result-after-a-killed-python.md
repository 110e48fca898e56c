# A temporary result landed after its folder was removed

**Found by** an independent test of the connectors.

**How it showed.** If Python was killed as its job committed, `result.parquet` stayed under an `s3://` scratch.

**Cause.** The guard removed the folder a second after Python's end, and the program could need longer.

**Fix.** Each program that writes there has a second guard, whose pipe it inherits, so that one fires at the program's end.
The first stays, so that a client which waits for a lost cluster does not keep the copies.

**Test.** `test_a_result_that_lands_after_python_was_killed_goes_too`.

**Cost.** One more shell for each join, and for each copy to S3.
