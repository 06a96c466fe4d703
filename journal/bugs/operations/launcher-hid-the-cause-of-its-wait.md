# `cluster start` waited 10 minutes without naming the cause

**Found by** an independent tester, with a certificate that lacked `--host`. The launcher then killed nodes that had joined. It was as silent on an existing directory with another `--http-port`.

**Cause.** `NodeClient.fetchHealth` discarded every exception and the reason of every 503. At a new address, a sole master waits for `confirm-stopped`, and three masters wait for their previous addresses.

**Fix.** A refused certificate is an error at once. Any other reason is printed every 30 s, and is part of the final error.
Before it starts a process, the launcher compares the masters' addresses with those in `cluster.json`, and refuses a move of most of them, unless at most one node has ever joined.

The launcher does not confirm the move itself. The directory can be a copy of a running cluster, whose witnesses the copied master would take over. Three masters would need `force-master`.

**Cost.** An operator who moves such a cluster on purpose deletes `cluster.json` first.

**Test.** `LauncherFailureTest`.
