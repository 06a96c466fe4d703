# Scenario tests passed only with their own seed

**Problem.** Each scenario ran with one fixed seed, and one of them had hidden the [eviction of healthy nodes](../control-plane/healthy-nodes-evicted-for-unreachable-pairs.md).
`-Dwulan.seed_offset` now shifts the seed of every `Simulation`. A parameter of each test was rejected, because a new test would lack it.

The scenarios of the simulator, and most of the control plane, consensus, replication and the coordinators, then ran with 8 to 20 offsets: over 11,000 runs.
None broke a promise. These failed:

| test | failed | cause | change |
|---|---|---|---|
| `SlowNodeScenarioTest.nodeWithALossyLinkLosesItsCopies` | 1 of 10 | **Product.** A lossy link took 17 to 32 s to be marked instead of 15. One path that was on time for a window ended the lateness, and stopped the pings. | `LinkProbe` reports the second best path once all three are late. The test then passed with 25 of 25 offsets. |
| the same | 2 of 10 | It required a write with two retransmissions as evidence of the fault. | It requires one. |
| `RetryScenarioTest.handOverDuringLargeImportsLeavesNoUnknownOutcome` | 10 of 12 | **Product.** The hand-over did not start within 5 s under the imports. | A postponed hand-over now starts between two requests. |
| `FailoverScenarioTest.pausesOf200MillisEvictNoNode` | 1 of 12 | It could draw one node for consecutive pauses, which form a longer one. | It draws another node. |
| `RecoveryTest.failedFsyncStopsTheNodeWithoutAcknowledging` | 10 of 20 | The allocation of a spare segment took the injected failure. | It waits for that allocation. |
| `FailoverTest.nodeThatShutsDownHandsOverItsPrimary` | 2 of 20 | The next write removes a stopping copy, before or after that has stored it. | It checks the in-sync set before the write. |
| Two tests of retention in `SnapshotScenarioTest` | 1 of 20 each | They ended exactly at a scheduled start, before its retention. | They end 10 s later. |
| `WriteMessageCountTest` | after any other change | Periodic messages fell into its window, and two acknowledgements can be one message. | It allows for both. |
| One test each of `JoinRefusalTest` and `SoleMasterTest` | 1 of 20 each | Another safe outcome was possible. | The set-up excludes it. |

For the lossy link, a longer window was rejected by reasoning: it would also lengthen the effect of each pause of a healthy node. The expected failure of
`SlowNodeKnownIssuesTest.writesRecoverFromRarePacketLossOfOneNode` does not occur with 2 of 10 offsets, so a run with other seeds can report it as passing.
