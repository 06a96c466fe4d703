# A restore ignored the size of its shards

**Found by** independent tests of snapshots and under stress. A restore filled one disk, so that writes to live indices got a 429, and then
failed a shard although another node had room.

**Cause.** The allocator took a restoring shard for an empty one. A download checked the free space but reserved none, so two passed together.
And all attempts ran on the same node.

**Fix.** The allocator knows the shard's size from the snapshot, and charges it to each disk that gets a copy. It prefers a disk that stays below the low
watermark, and refuses one that would pass the high one. If space is short, it places every shard once before any replica. A download reserves
its bytes as a file copy does, and a node that cannot reserve them gives the copy back to the allocator.

**Cost.** A shard that fits nowhere waits for space, and so does a request with `wait_for_completion`. Without disk watermarks it still fails.

**Tests.** `BackupComponentTest.placesRestoredShardsWhereTheyFit` and the two that follow it, and
`RepositoryFaultScenarioTest.movesRestoredShardsOffADiskThatFillsAfterTheirPlacement`.
