# A transient read error lost values and deleted intact copies

An independent test of the store found this by failing reads with `EIO` and by lowering the open-file limit.

| it showed as | cause |
|---|---|
| Large values were lost for good, although a second copy was intact. | A read error was a `CorruptDataException`. The store reopened in the mode for a corrupt last copy, and replaced the values of a record that it failed to read once by placeholders. |
| After one failed get, the shard never got a replica. | The value stayed marked as corrupt, which blocks file copies. |
| Intact copies were deleted at the open-file limit. | The verifier took any `IOException` for a checksum mismatch. |
| A scroll reported corruption after its store had reopened. | The new store truncated uncommitted values that the scroll still read. |

A read error is now a `ReadFailedException`. `UnreadableRanges` keeps the range across reopenings and retries it. The copy fails if
another one is active, and its files are replaced only after reads have kept it from opening for 30 s. A placeholder needs real
corruption and a shard without another in-sync copy, and the index records it, so that it still blocks file copies after a restart. A
file that an earlier store still has open is not truncated.

The cost is availability. A copy with a bad sector is rebuilt after 30 to 70 s instead of at once. A last copy that cannot read what a
logged patch needs stays red until it can, and so do two in-sync copies that each have a corrupt record under a logged patch.

`LargeValueTest` shows each case on a real store, from `aPatchIsReplayedWholeOnceReadsSucceedAgain` to `aLostValueIsStillKnownAfterARestart`.
`StoreFailureTest` runs the rules for keeping and replacing files in the simulator.

The same work found a race. If a last copy's commit file and an index were both corrupt, the verification of the index could close the
store before the commit file was replaced, and the shard stayed red. The commit file is now verified first.
`CorruptStoreTest.lastCopyRepairsItselfWhenAFileCopyFails` failed when it lost that race.
