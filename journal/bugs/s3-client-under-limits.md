# A job on S3 aborted under `ulimit -v` or `ulimit -n`

**Found by** an independent sweep of limits. It showed as SIGABRT in 19 of 140 runs.

| Cause | Fix |
|---|---|
| The AWS C libraries abort if their allocator fails, mostly while they parse the endpoint rules | Their allocators end the process with exit code 4, as any uncaught lack of memory does |
| They abort if they cannot open `/dev/urandom` | The SDK starts only with six files to spare, and opens that one at once |
| They abort if OpenSSL lacks the memory to start | The SDK starts only with 16 MiB to spare |

**Tests.** `test_under_any_limit_the_s3_client_starts_or_names_it` and `test_the_allocator_of_the_s3_client_does_not_abort`.

**Cost.** A command with less to spare is refused, although it might have got by. We first asked `mmap` for the room. That
refused many jobs that work, since the allocator's arenas hold unused address space.

## Still open

Of 150 runs under limits of 185 to 390 MiB, 93 crashed before, and 2 do now. On a very busy machine, 13 had not ended after 12 s,
and now 8. The job worked in 17, and now in 16. Other threads can take the spare room.
We saw SIGSEGV in the SDK's signer and within `malloc`, and aborts in `s2n_init` and where glibc registers a thread's destructors.
The runs that did not end were not examined. `tests/known_issues/test_s3_under_a_memory_limit.py` looks for these.
