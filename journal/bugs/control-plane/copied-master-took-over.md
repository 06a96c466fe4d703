# A copy of the master's directory took over the cluster

**Found by** an independent test of the control plane. A copy of a sole master's directory started at another address, with only that address in `--masters`.
It was elected, all nodes followed it, and an acknowledged index was only in its log. After it had stopped, the nodes refused the original, which exited at its
next start. Copies of all three masters did the same while the originals were paused.

**Cause.** A node answered the probe of any master with its cluster UUID and a higher term, and stored the marks of any process under that process's node ID.

**Fix.** `MasterAddresses` refuses both to a process that has an unlisted address and the ID of a node at another address. A restarted node has no state yet, so
each mark records its sender's address. A leader probes an offline master only if its own list has that master.

| alternative | why not |
|---|---|
| the copy waits for an answer from the original's address | A paused original and a machine that is gone are both silent. |
| refuse every unlisted address | Data nodes get a longer list only after the new masters run, and can spell an address differently. |
| no exception for a clean shutdown | After the move of a sole master, the data nodes would be offline until each had restarted. |

An independent test of the fix found that a refused copy keeps retrying, and was accepted at the original's next clean shutdown. A process that has been refused now
stays refused; see `refusedCopyStaysRefusedAfterACleanShutdownOfTheOriginal`.

**Cost.** After a crash, a sole master that moves is followed only by nodes that have restarted with its new address. A copy that starts while the
original is cleanly stopped is taken for a move. The address in a mark needs format version 3.

**Tests.** `SoleMasterTest.copyAtAnUnlistedAddressDoesNotReplaceThePausedOriginal`, and the two tests of a move beside it.

**Open until finalization.** A restarted witness stores the copy's marks, and the original then stops at its next start.
`CopiedMasterTest.originalRestartsBeforeTheFinalization` is expected to fail.

**In 0.4.0.** A sole master now needs an operator's confirmation to move; see [Copied directories were told from moves by heuristics](copies-told-from-moves-by-heuristics.md).
