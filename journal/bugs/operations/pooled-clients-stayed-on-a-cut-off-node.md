# Pooled clients stayed on a node that was cut off

**Found by** an independent tester, behind the project's HAProxy configuration. The proxy marked the node as down, but 2 of 6 connections got a 503 every 5 s until the test ended.

**Cause.** A TCP load balancer moves only new connections, and a node closed its connections only while it stopped.

**Fix.** A node without a recent state lease closes each connection after its response. `on-marked-down shutdown-sessions` was rejected, because it would also cut the requests of a draining node.
A slow node keeps its connections, because it still answers, and TLS handshakes would slow it further.

**Cost.** One read of the clock for each response, and a new connection for each request to a node without a lease. Not measured.

**Test.** `CutOffConnectionTest`.
