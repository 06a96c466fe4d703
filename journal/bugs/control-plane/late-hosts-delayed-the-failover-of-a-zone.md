# Late hosts delayed the failover of a zone

**Found by** a tester of 0.4.0, as a cause of the 14 s that a zone's failover took on 400 nodes.

**Cause.** Each node of the lost zone had its own timeout: 1.5 s, plus twice the lateness of its host or of a tenth of the cluster, times four on a slow node.
A follower also restarted its count of all silences whenever half of the nodes were 0.3 s late, for which a lost third and a late sixth sufficed.

**Fix.** Once three quarters of a zone, on at least three hosts, have been silent for 1.5 s, those nodes are marked at once. The cluster's lateness is that of a quarter of its nodes, and a follower counts itself as isolated after 0.5 s.

**Test.** `NoisyHostScenarioTest.zoneOfLateHostsFailsOverWithTheMasterWithinThreeSeconds`.
