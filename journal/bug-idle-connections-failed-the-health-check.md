# Idle connections failed `/healthz`

**Found by** an independent test of the guards and limits.

**How it showed.** With 60 connections open and silent, a sound node gave no answer in 3 s. With 140 it closed new ones. Kubernetes restarts such a node.

**Cause.** The HTTP library gives each connection one of 64 threads, also while it waits for a first or a next request.

**Fix.** The kernel hands a connection over only once it has sent something (`TCP_DEFER_ACCEPT`), and the server closes it after one answer. Silent connections
wait in the backlog, which was 5 and is now the system's limit. More threads would only have moved the number.

**Still so.** A connection that stops halfway through a request, or after a TLS handshake, keeps its thread for 5 s. That is a known issue:
the library reads a request on the thread that answers it.

**Test.** `tests/e2e/test_health_check.py`. Both cases fail without the fix.

**Cost.** The page makes a new connection for each refresh.
