# Where Amazon's S3 differs from MinIO

nearjoin has never run against Amazon. These differences come from its API reference, and each is tested against a mock on loopback: `tests/e2e/s3/test_s3_servers.py` and `tests/store/s3_faults_test.cc`.

| Difference | Choice | Not chosen |
|---|---|---|
| A bucket answers only in its region | The refusal names the region, and the request goes again through a client for that. It costs one request for each bucket and process. Python asks the program | Asking first: a request more in the usual case. The SDK's `aws-global`: it is redirected anew on every request |
| A policy may demand payment or an encryption header | Variables. Every request passes `S3Session::Send`, which sets them | Always offering to pay: the bill would come unasked |
| The AWS tools follow proxy variables | Only on request | By default: earlier releases promised to ignore them, and a proxy meant for package downloads would get terabytes |
| The SDK's chain goes on to the machine's role when a named source fails | The chain ends at that source | |
| A completion may send only blanks for minutes | Each blank counts as progress, and curl waits 15 minutes there | |
| A 409 ends a multipart upload | It is a passing fault at once, and the commit uploads anew | Five tries at the dead upload |
| Other servers ignore conditions. Ceph 16 does on a completion | A `.parquet` output probes those that its size needs: at admission by a guess, and at the commit. That takes 4 requests, or 12 for a large file, once for each bucket and process | Probing only at the commit: the job's work would be lost. Always probing all: it refused small files that were safe |
