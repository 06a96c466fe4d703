# Before finalization, a delayed request of a deleted credential took effect

**Found by** a review of [the earlier fix](deleted-credential-changed-the-state.md). The network or the master's queue held a request while its credential was deleted.

**Cause.** A request of format version 4 names no credential, so only its sender checked it, before the delay.

**Fix.** A request already names the last recorded request that its sender had applied. A master whose term began before format version 5 refuses a client's request if that record precedes a deletion of its term (`CredentialDeletions`).
The sender checks the credential again, and submits a new request. It sends none before it has applied a state of the master's term, which covers the deletions of earlier terms. The requests of a node's own work, such as a failover, are exempt.

An election after each deletion would refuse the delayed attempts too, but a node could repeat one for the new term before it had the deletion.

**Cost.** One more round trip for a request that overlaps a deletion. A node of 0.4.0 passes that refusal to its client as a 503. A master of 0.4.0 has no such check.

**Test.** `RevokedCredentialTest.masterOfAnUnfinalizedClusterRefusesADelayedMessage`.
