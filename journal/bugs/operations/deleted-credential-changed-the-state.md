# A deleted credential still changed the cluster state (TO1)

**Found by** an independent test. A request waited on a cut-off node, or for a slow repository, while its credential was deleted. It then deleted an index or a snapshot, restored, or created an administrator.

**Cause.** The privileges were checked when the request started. Only a job carried its credential to the master.

**Fix.** From format version 5, each request that a node submits for a client names the credential, and the master refuses it with a 401 if the state no longer has it.
A check on the sending node cannot do this, because a cut-off node repeats its request before it has the deletion.

**Cost.** The name and the hash in each such request.

**Test.** `RevokedCredentialTest`.
