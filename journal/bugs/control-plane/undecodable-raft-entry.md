# One request committed an entry that no master could decode

**Found by** a code review and an independent test of limits. A template with a key of 17,000 CJK characters, or with an unpaired
surrogate, stopped every master at each start. An index name with an unpaired surrogate created indices that could not be deleted.

**Cause.** A request to the elected master's own node was never encoded, and nothing decoded an entry before its commit. So the
master validated other values than those that nodes read.

**Fix.** Every request is encoded at its sender and decoded by the master. The changes of a client's request are decoded before
they stay in the batch. The whole entry is decoded and applied before it is proposed; if that fails, the batch is discarded with a
500 and the components start afresh. Names with unpaired surrogates are refused, and stored indices that share a name are deleted
one for each request.

**Cost.** The leader decodes and applies each entry once more. A log that already holds an undecodable entry is not repaired.

**Tests.** `MetadataLimitsTest.undecodableRequestOfTheMastersOwnNodeIsRefused`, `undecodableChangeIsNeverProposed` and
`storedIndicesWithOneNameAreDeletedInTurn`.
