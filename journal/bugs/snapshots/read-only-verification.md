# The verification of a read-only repository passed without a mount

**Found by** an independent test of snapshots. One node had an empty directory in place of the repository, and `_verify` listed it as verified.

**Cause.** Each node only read the root, and a missing root is an empty repository.

**Fix.** Each node returns the generation and the snapshots of its root, which must be equal. The comparison is repeated, because another cluster
can write between two reads.

**Cost.** It needs a message of format version 3. With version 2, the nodes still only read.

**Test.** `SnapshotApiTest.refusesALocationThatANodeDoesNotShare`.
