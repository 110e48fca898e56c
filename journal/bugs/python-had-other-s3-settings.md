# Python could not read a result that the program had written to S3

**Found by** an independent test of the clients.

**How it showed.** With `AWS_CA_BUNDLE` or `HTTP_PROXY` set, reading a Delta result raised a bare `OSError`. With `ca_bundle`
in the config file, so did `join` itself, after its job had committed. With keys only in a profile, deltalake looked for the
machine's role.

**Cause.** Three clients each read the settings their own way. deltalake's knows neither profiles nor `AWS_CA_BUNDLE`, and
uses proxies. Arrow's was given only the variables, and not the config file's `ca_bundle` or `endpoint_url`.

**Fix.** deltalake never gets an S3 address. It reads a local copy of the log, from the last checkpoint up to the job's version.
Arrow fetches that copy and the rows. It finds the keys and the region with the same SDK as the program, and is given the
endpoint and the authority from the variables or the config file. A fault of the store raises `InputError` or
`UnavailableError` when the rows are read, and a scratch folder that cannot be removed gives only a warning.

**Tests.** In `tests/python/test_s3_jobs.py`, from `test_a_private_authority` on. The case of keys in a profile has none,
since a failure would send requests off the machine.

**Cost.** None. Reading version 19 of a small table from MinIO took 0.18, 0.17 and 0.20 s, against 0.28, 0.24 and 0.26 s before.

An independent test of this fix showed that the program's SDK ignores indentation in the config file, where `configparser` continues a value.
Python was made to read lines as the SDK does. The next test found more differences, such as the case of a service's name.
So that parser is gone, and Python asks the program, through the hidden command `s3-settings`. That costs about 0.1 s each time it opens
a bucket. `test_an_endpoint_in_the_config_file` gives both only that file, and its last case failed before.
