# Keys that could not be renewed for a moment failed a job

**Found by** an independent test of clusters under faults of the store.

**How it showed.** A `credential_process` failed for four seconds when its keys were due. The nodes sent unsigned
requests, the store denied them, and the job failed for good.

**Cause.** When a source gives no keys, the SDK's chain tries the later sources, and keeps to any other identity that it
finds. If it finds none, the request goes out unsigned. Either way the store's refusal is a lasting error.

**Fix.** `store/s3_keys` keeps to the first source that gave keys. While that gives none, no request is sent, and the
fault is a passing one. The same holds for a node that has had no keys yet, if its settings name a source.

Two other ways were rejected. Signing with the old keys fails on servers that forget an expired key. Taking every denial
of an unsigned request as passing would make a job wait for ever for keys that nobody has set.

**Test.** `tests/e2e/s3/test_s3_keys.py`, against MinIO. Without the fix, only its test of anonymous reads passes.

**Cost.** A source that is broken for good gives exit code 4 after `--patience`, not 3. A node must be restarted to
change its source. No setting names a machine's role, so a node that has never had keys from its role is still anonymous.
