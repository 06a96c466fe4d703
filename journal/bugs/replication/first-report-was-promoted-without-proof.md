# With one bad disk, the first of two intact copies was promoted without proof

- **Found by:** an independent tester, in a random run with 3 replicas.
- **How it showed:** All nodes crashed, and one returned with an empty disk. Up to half of the shards stayed yellow with `retained_files`, although two copies of each were intact.
- **Cause:** A known bad disk let the first intact report win, in a new history. The unacknowledged tail of the second intact copy then looked like acknowledged writes.
- **Fix:** Such a promotion waits up to 30 s while another in-sync copy has not reported. Two reports are proof, and the longer log wins.
- **Rejected:** Discarding the tail of a copy from the same in-sync set. If the promoted disk is old too, that tail is the last copy of acknowledged writes, and no evidence tells the two cases apart. An unlimited wait would keep a shard red that has every write.
- **Cost:** A shard with two or more replicas is red for 30 s longer if all copies have crashed, one disk is bad and another copy stays away.
- **Left:** A copy that returns later still needs an operator; see `OldDiskScenarioTest.lateCopyWithAnUnacknowledgedOperationNeedsNoOperator`.
- **Tests:** The tests of `OldDiskScenarioTest` whose names start with `emptyDiskAmongThreeCopies`.
