# Healthy nodes were evicted for their unreachable peers

**Symptom.** On 403 nodes, a new master evicted a node of a surviving zone 1.1 s after its election, and health was red for 2 s. In simulation, a zone that
reached only the masters cost up to 7 evictions instead of 4, with 8 of 10 seeds. The test had always run with the one seed that passed.

| cause | fix |
|---|---|
| A new master gave every node a fresh heartbeat time. For 0.8 s the lost zone looked alive, so a healthy node's reports about it counted against that node. | A process that this master has never heard is not timely. |
| The master acted on the first report. Its sender, on either side of the partition, then had the most unreachable peers. | Evictions start once some node has been faulty for 0.6 s, which is longer than the interval of the reports. |
| Only a node that this master had suspected got the 12 s for TCP's backoff after its rejoin. | Every process that rejoins gets them, unless it was quarantined for its pairs. |

All of it moved from `FailureDetector` into `UnreachablePairs`, which needs no network and so has a test of its own.

**Rejected.** A grace period for all nodes at the start of a term would also cover a pause that the previous master had seen. But the reports of a pause end
within the 0.6 s, and the grace period would delay a real eviction by 5 s.

**Cost.** A node that reaches only the masters is evicted 0.6 s later.

**Tests.** `UnreachablePairsTest`, and `FailureDetectionTest.newMasterEvictsNoNodeForPeersThatFailedWithItsPredecessor`.
`SlowNodeScenarioTest.zoneThatReachesOnlyTheMastersFailsOverWhole` passed with 30 of 30 values of `-Dwulan.seed_offset`.
