# Another service's endpoint was taken for S3's

**Found by** an independent test of the connectors, with two servers and boto3 as the judge.

**How it showed.** A job read and wrote on the wrong server, with exit code 0. It took a nested block of another service in the
profile, or another key before the endpoint in a block of `s3`. A name of services that was mistyped, or in the credentials file, meant Amazon.

**Cause.** [The guard](stray-line-hides-the-endpoint.md) ran only if the SDK had found no endpoint. The last two came from letting unused
sections pass.

**Fix.** An endpoint that the SDK finds must come from a line that is meant for S3, and agree with the profile's services. Those must be
found if they are named. Otherwise nothing is sent, and the error names the line.

**Test.** `test_no_other_server_takes_the_place_of_the_one_for_s3`.

**Cost.** Such files are refused.
