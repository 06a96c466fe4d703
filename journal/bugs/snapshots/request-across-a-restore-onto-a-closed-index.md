# A request got a 404 across a restore onto its closed index

**Found by** an independent test of rerouted requests. A get and a write by the index's own name were delayed across a close and a restore.
Both got a 404 `index_not_found_exception`, although the name existed throughout.

**Cause.** The restored index has another UUID, and a coordinator resolved only aliases again.

**Fix.** A get is routed again if another index has the name of its deleted one. That has no cost.

**Open.** An unexecuted write still gets the 404, and writes nothing. The metadata does not distinguish a restored index from one that was deleted and created again, which a delayed write must not reach.
A 503 was rejected too: a later item of the same document can succeed through an alias, and the client's retry would undo it.

**Tests.** `IndexReplacementTest.sendsAGetToTheRestoredIndexOfItsName`. `reportsNo404ForAnUnexecutedWriteIfARestoreHasReplacedTheIndex` is expected to fail.

Release 0.4.0 changed this design; see [write-executed-in-a-former-index](../replication/write-executed-in-a-former-index.md).
