# Copied directories were told from moves by heuristics

**Symptom.** Copies of most data directories, or of the only one, joined while their originals were cut off and kept their leases. A change was then acknowledged
that the originals lacked. A copy of a sole master's directory was elected while the original was cleanly stopped, and the original halted at its next start.
Both were reproduced in simulation.

**Cause.** A copy and a move send the same messages. `MovedNodes` assumed that all other joining nodes had really moved, and a timer then ended the wait.

**Fix.** No timer admits a node. Its ID joins at a new address after a clean shutdown, an acknowledged offline mark, or `wulan admin confirm-stopped`.
`MovedNodes` is deleted, and so is the exception for any elected master. A sole voter is not admitted at a new address without a `MoveConsent` on its disk.

| decision | alternatives, and why not |
|---|---|
| The confirmation is a shutdown record without a token. Leases and acknowledgements already treat such a process as gone, and the missing token keeps its disk unproven. | A set in the master's memory is lost in an election, and lets no write proceed. A new component of `NodeInfo` needs format version 4, but a finalization needs every node to have joined. |
| The request is encoded in the latest format version even before the finalization. | The same deadlock. A master of 0.3.0 refuses it, and admits the nodes by its own rule. |
| The master resolves the names, and the request completes at its commit. | After a move of the whole cluster, no node has joined, so none has a state or a lease. |
| A sole master's consent names the last record of its log. | A consent that names the old address stays valid if the master starts there again. A start option stays in a configuration file, which is copied with the directory. |
| A sole master without another witness needs no consent. | The first design asked it of every sole master. But no node can follow such a copy, and a one-node cluster could no longer change its port. |

**Wrong guess.** A test moved all three masters at once and expected the confirmation to suffice. No master was elected, before this change too: each must store
its marks at the old addresses. That move needs `force-master`.

**Cost.** Moving most data nodes after a crash, or a sole master, needs one command. One moved node of many still joins by itself.

**Tests.** `JoinRefusalTest.copiesOfMostDataNodesDoNotJoinBesideOriginalsThatAreCutOff` and `copyOfTheOnlyDataNodeDoesNotJoinBesideAnOriginalThatIsCutOff`,
`SoleMasterTest.unconfirmedCopyDoesNotReplaceAnOriginalThatHasStoppedCleanly`, `CopiedDirectoryScenarioTest`, and `MovedClusterTest` on real nodes.
