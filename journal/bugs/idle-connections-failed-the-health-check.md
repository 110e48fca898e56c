# Idle and slow connections failed `/healthz`

**Found by** an independent test of the guards and limits, and then one of the first fix.

**How it showed.** With 60 connections open and silent, a sound node gave no answer in 3 s. With 140 it closed new ones. Kubernetes restarts such a node.

**Cause.** The HTTP library gives each connection one of 64 threads, also while it waits for a request, or for the rest of one.

**What was tried first.** The kernel kept a connection until it had sent something (`TCP_DEFER_ACCEPT`). That did nothing for half a request or a TLS handshake, nor
for more silent connections than the backlog holds. More threads would only have moved the number.

**Fix.** No thread waits for a peer. `monitor/http_listener` reads and writes all connections on one event loop, and the library gets a request in memory once
its headers have come. Of 256 open connections the oldest gives way to a new one, so they cannot use up the node's files either.

**Test.** `tests/e2e/cluster/test_health_check.py`. The five cases that stop halfway or pass the backlog fail with the first fix.

**Cost.** The page makes a new connection for each refresh. A peer is cut off if 256 later ones come and stay before it has finished its request.
